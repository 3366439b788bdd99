CREATE TABLE work_order(
  id INTEGER PRIMARY KEY,
  title TEXT NOT NULL,
  state TEXT NOT NULL DEFAULT 'open' CHECK (state IN ('open', 'done'))
);

-- One row per entry. A total in work_order would lose one of two concurrent additions.
CREATE TABLE time_entry(
  id INTEGER PRIMARY KEY,
  work_order_id INTEGER NOT NULL REFERENCES work_order ON DELETE CASCADE,
  minutes INTEGER NOT NULL CHECK (minutes > 0)
);
CREATE INDEX time_entry_work_order ON time_entry(work_order_id);

CREATE VIEW work_order_summary AS
SELECT id, title, state,
  (SELECT coalesce(sum(minutes), 0) FROM time_entry WHERE work_order_id = work_order.id) AS minutes
FROM work_order;
