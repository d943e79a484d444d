INSERT INTO payment VALUES (repeat('x', 1400))
