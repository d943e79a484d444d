-- A pgbench script for ledger-schema.sql. The two ranges of accounts are disjoint and are locked in
-- the same order, so transfers cannot deadlock.
\set payer random(10001, 100000)
\set merchant random_zipfian(1, 10000, 1.1)
\set amount random_exponential(1, 500000, 8)
BEGIN;
UPDATE accounts SET balance_minor = balance_minor - :amount WHERE id = md5(:payer::text)::uuid;
UPDATE accounts SET balance_minor = balance_minor + :amount WHERE id = md5(:merchant::text)::uuid;
WITH transfer AS (
  INSERT INTO transfers (details)
  VALUES (jsonb_build_object('type', 'card_capture', 'currency', 'EUR',
                             'reference', 'Order ' || (random() * 1e8)::bigint,
                             'card_token', md5(random()::text)))
  RETURNING id)
INSERT INTO postings (transfer_id, account_id, amount_minor, balance_after_minor)
SELECT transfer.id, accounts.id, side.amount_minor, accounts.balance_minor
FROM transfer, (VALUES (:payer::text, -:amount::bigint), (:merchant::text, :amount::bigint))
  AS side (number, amount_minor)
JOIN accounts ON accounts.id = md5(side.number)::uuid;
END;
