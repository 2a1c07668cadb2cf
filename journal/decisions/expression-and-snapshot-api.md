# Expressions and snapshots in the API

## Problem

The protocol takes expressions in postfix order, and serves a pinned snapshot one page of one shard at a time. Users need neither
form. Plain payments must not pay for either feature, and programs of `496d624` must keep working.

## Expressions

| Form in the `.proto` | Verdict |
|---|---|
| A postfix list | The cheapest to convert, but unreadable in `tideline execute` and `grpcurl`. |
| A `oneof` of operator messages | Each node takes two levels of nesting. |
| One message with a repeated field for each operator | Chosen. `subtract: [{constant: 100}, {value_of: 0}]` reads well, and a library builds a node by concatenating the encoded operands. |

The front end counts a node before it descends, so the limit of 64 also bounds its recursion. It orders an operation's expressions by
role, so the order of fields does not change a request's digest.

Two traps appeared while the builders were written:

- `extend` concatenated encoded operations, so references would have pointed at other gets without any error. It now renumbers them
  through the generated messages. That costs 10 µs in C++ and 116 µs in Python for a sweep, and nothing without expressions.
- In C++, a computed bound selects the overload of `add` that takes expressions. A constant debit would have become a constant
  expression, and so lost its role as the id's anchor. Constants now use the plain fields.

`tideline execute` reads only the text format. Protobuf's JSON has bytes in base64, where a name such as `name` is valid and means
another key.

## Passes over a snapshot

Each page needs the cursor of the one before it, so one shard yields at most a page per round trip. An export should also be
repeatable byte for byte, whatever the timing and the sizes of pages.

| Order of rows | Verdict |
|---|---|
| As pages arrive | Not repeatable, and it splits partitions. |
| Shard by shard | Repeatable, but only one shard works unless whole shards are buffered. Python uses it, since decoding a page takes about as long as fetching one. |
| The open shards take turns of 256 rows, which end between partitions | Chosen for C++. It depends only on the data, and all open shards work. |

Python's first version requested one page of each later shard and then waited. A prefix that selects 22 rows yields many empty pages,
so it took 21.4 s against 4.5 s for the command. Later shards now run ahead up to 256 KiB each. It then took 8.7 and 11.7 s, and in the
second of those runs the command's sum took 10.4 s.

A snapshot answer does not count as a confirmation in the libraries' failover. A node that is cut off still serves local reads, which
would have kept the client's writes on it.

## Measurements

One 32-core machine ran five sites with 64 shards, 40 million accounts and 80 million rows. Other work kept its load average between 90
and 160, and the cluster had no transfers. Each figure is one run, or the median of a few requests.

| Case | Time | Client |
|---|---|---|
| `tideline sum` | 5.5, 7.0, 7.7 and 10.4 s | 24 MB |
| The same, with its node killed after 2 s | 6.0 s | |
| `tideline export` (5.9 GB), 16 open shards | 25.5 s to `/dev/null`, 30.8 s to a file | 83 MB |
| The same, 32 open shards (chosen) | 20.6 s to `/dev/null`, 28.8 s to `cksum` | 124 MB, 14 to 17 s of CPU |
| The same, with its node killed after 5 s | 26.0 s, and the same checksum as from another site | |
| `tideline execute`, 20,000 computed adds | 0.47 s | |
| Python, one get: strict, local, fresh | 80, 1.0, 266 ms | |
| Python, 10,000 gets: strict, local, fresh | 115, 15, 248 ms | |
| Building a sweep with two guards | | 0.2 µs in C++, 11 µs in Python; 0.6 µs to parse |
| Python, building 5,000 adds: plain, computed | | 7.9, 17.5 ms |

A loop over one transfer and its answer, best of 300 rounds, compared the code before and after. The front end's parser and encoder
went from 147 to 156 ns, and the C++ library's builder and decoder from 96 to 121 ns. The answer now has a token of 17 bytes. A whole transfer
costs the library about 4,800 ns.
