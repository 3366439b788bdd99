-- Flyway manages this laptop's own tables. Replicated tables come from `syncline migrate`.
CREATE TABLE local_recent_order(work_order_id INTEGER PRIMARY KEY);
