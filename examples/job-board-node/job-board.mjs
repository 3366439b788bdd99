// Prints a site's open work orders, and again whenever they change.
// Usage: node job-board.mjs SITE_DIRECTORY, after `syncline feed create SITE_DIRECTORY board --tables work_order`.
import { spawn } from 'node:child_process';
import { createInterface } from 'node:readline';

// The rows are only in memory, so it acknowledges no cursor, and each start begins with a reload.
const reader = spawn(process.env.SYNCLINE ?? 'syncline', ['feed', 'read', process.argv[2], 'board', '--follow'], {
  stdio: ['ignore', 'pipe', 'inherit'],
});
reader.on('exit', () => (process.exitCode = 1));
for (const signal of ['SIGINT', 'SIGTERM']) {
  process.on(signal, () => reader.kill());
}

// A JavaScript number holds a key exactly below 2^53, where assigned keys start.
const ordersById = new Map();

for await (const line of createInterface({ input: reader.stdout })) {
  const change = JSON.parse(line);
  if (change.operation === 'reload') {
    ordersById.clear();
  } else if (change.operation === 'upsert') {
    ordersById.set(change.key.id, change.row);
  } else if (change.operation === 'delete') {
    ordersById.delete(change.key.id);
  } else if (change.operation === 'commit') {
    const titles = [...ordersById.values()].filter((order) => order.state === 'open').map((order) => order.title);
    console.log(`${titles.length} open: ${titles.sort().join(', ')}`);
  }
}
