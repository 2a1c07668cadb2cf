# Statements from the disk

## Problem

No transaction waits for a statement's reads. But with the tables of the case `history` evicted, `e8fd357` read 33,000 pages a second, and the deposits' p99
excess rose by about 6 ms. The five nodes share one virtual disk with one queue, which `fio` saturates at 32,000 to 58,000 reads a second. The mean log sync rose
from 0.55 to between 1.2 and 1.7 ms. On a contended host the disk saturated, and statements took seconds.

A statement read about nine pages, for two reasons:

- It read a page of every run, although its 20 entries are in the newer ones. That cost grows with the history.
- The filters of request ids had priority, and filled the budget. With time-ordered ids nothing tests the old ones, while item runs went without.

## Design

Each item table has a **summary**: up to 32 intervals that cover its items, whatever their partitions. A run enters the merge as a bound from its summary, and reads a page
only when the merge reaches that bound. One interval per table would not do, because `balance` and `savings` enclose every history entry. Groups by first
byte would fail for neighbors such as `history/` and `holds`. So intervals merge by their common prefix, and the items of one stamped prefix share one from the start.

The summary lies between two blocks whose extents are explicit. The previous release ignores it, so the format version stays, and a downgrade works.

A request run now has **priority for its filter** only if its range overlaps that of the newest run. With random ids all do, as before.

| Reads per statement, on the same tables | Old priority | New priority |
|---|---|---|
| No summaries | 9.7 | 8.9 |
| Summaries | 7.1 | **5.9** |

At 1,000,000/s, three alternations on a contended host cost the servers 19.6 to 20.2 us per transaction before, and 19.6 to 20.5 after.

## Latency, and the designs that were not kept

Runs of 8 s at 250,000/s, in three rounds, with the tables that existed at a run's start evicted every second. The control replaces statements with balance reads. † marks
0.4 cores of steal time or more.

| Variant | Disk reads a second | Mean sync, ms | Deposits' excess p50, ms | p99 |
|---|---|---|---|---|
| Control | 800-1,700 | 0.61, 0.51, 0.57 | 6.5, 6.2, 6.2 | 10.9, 9.1, 9.0 |
| Neither change | 33,000 | 1.44, 1.22, 1.72 | 8.3, 7.6, 8.4 | 20.0, 14.1, 17.9 |
| **Both** | 21,000-25,000 | 2.13 †, 0.95, 0.71 | 10.1 †, 7.1, 6.7 | 24.3 †, 14.1, 11.1 |
| Both, and three scan threads instead of seven | 20,000-22,000 | 0.85, 0.92, 0.77 | 6.9, 7.1, 6.8 | 12.0, 13.8, 14.1 |
| Both, and two | 20,000-23,000 | 0.97, 0.84, 0.71 | 7.2, 6.9, 6.4 | 11.3, 11.0, 10.1 |
| Both, and leaders merge three item runs instead of 8 to 14 | 6,700-8,500 | 0.54, 0.59, 0.62 | 6.3, 6.4, 6.4 | 9.7, 9.7, 9.5 |

The last two rows looked like the answer, and neither held up. The last had just merged its old runs, and its outputs stayed in the page cache. A second series, of
12 s on a noisier host, evicted new tables too:

| Variant | Reads per statement | Disk reads a second | Deposits' p99 excess, ms |
|---|---|---|---|
| Control | | 4,500-5,100 | 12.2, 10.9, 10.5 † |
| **Both** | 5.1-6.2 | 28,000-31,000 | 11.9, 26.9 †, 14.3 |
| Two scan threads | 4.7-6.0 | 29,000 | 14.3 †, 22.8, 13.3 † |
| With `n` busy scan threads, another starts after a queue delay of 2`n`² ms instead of 2 | 4.4-5.7 | 27,000-29,000 | 20.7 †, 20.0 †, 17.7 † |
| Merges of three runs, limited to twice the bytes that reads fetched from the disk ([patch](statements-early-compaction.patch)) | 3.7-4.5 | 22,000-24,000 | 17.2, 23.6 †, 11.4 †, 14.0 †, 21.5 †, 14.6 †, 20.5 † |

- **Two threads** gained nothing in the second series. In the first they once raised the statements' p99 from 70 to 348 ms, and a disk that takes 0.5 ms per read would limit a node to about 700 statements a second.
- **The growing queue delay** had only contended runs. Its statements were slower, with a median of 10 to 13 ms instead of 5 to 8.
- **Early merges** save a quarter of the disk reads and write about 10% more, with no visible gain in latency. A real machine caches the small runs that they merge.
- **The idle I/O class** for scan threads starved them. `mq-deadline` holds such reads while any write is in flight, and one of five logs almost always has one. Reads fell from 34,000 to between 7,000 and 10,000 a second, and most statements failed.
- **`O_DSYNC`** instead of `fdatasync`, and direct reads instead of buffered ones, showed no gain in a noisy `fio` model of this load.

## Remaining cost

The newest 20 entries of an account are in about five runs, so a cold statement reads about five pages. Those of all five sites keep the one disk about half busy, which adds
under 1 ms to the others' median and up to 5 ms to their p99.

A node with its own disk puts a fifth of those reads on it. To model that, three alternations of 8 s evicted the tables of one node only. The disk read 6,300 to 7,200 times
a second instead of 1,700. The deposits' median excess was 7.9, 7.6 and 6.9 ms against 7.6, 7.3 and 6.9, and their p99 13.3, 18.7 and 10.4 against 12.3, 11.1 and 11.9.
With 6 cores of steal time, evicting the tables of all five still saturated the disk in one run of two.
