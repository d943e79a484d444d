-- transfer.sql as one autocommit statement.
\set payer random(1, 100000)
\set payee 100000 + random_zipfian(1, 100000, 1.001)
\set amount random(1, 10000)
WITH new_transfer AS (
  INSERT INTO transfer (payer, payee, amount) VALUES (:payer, :payee, :amount) RETURNING *
), new_entries AS (
  INSERT INTO entry SELECT id, payer, -amount FROM new_transfer
  UNION ALL SELECT id, payee, amount FROM new_transfer
), debit AS (
  UPDATE account SET balance = balance - :amount WHERE id = :payer RETURNING balance
), credit AS (
  UPDATE account SET balance = balance + :amount WHERE id = :payee
)
SELECT id, balance FROM new_transfer, debit;
