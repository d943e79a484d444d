\set account 100000 + random_zipfian(1, 100000, 1.001)
SELECT balance FROM account WHERE id = :account;
