-- transfer.sql as one pipeline, which is how drivers send a batch.
\set payer random(1, 100000)
\set payee 100000 + random_zipfian(1, 100000, 1.001)
\set amount random(1, 10000)
\startpipeline
BEGIN;
SELECT balance FROM account WHERE id = :payer FOR NO KEY UPDATE;
INSERT INTO transfer (payer, payee, amount) VALUES (:payer, :payee, :amount) RETURNING id;
INSERT INTO entry VALUES (lastval(), :payer, -:amount::bigint), (lastval(), :payee, :amount);
UPDATE account SET balance = balance - :amount WHERE id = :payer RETURNING balance;
UPDATE account SET balance = balance + :amount WHERE id = :payee;
COMMIT;
\endpipeline
