# A profile-guided build

## Problem

The workers' profile is flat: no function has 5% of the time. A transaction of `payments` runs 33,700 instructions, and misses a simulated 32 KiB instruction cache 535 times. Edits by hand had
[run out](worker-capacity.md), and only the compiler can inline and lay out all of that code at once.

## Options

The replay ran 15 shards at 250,000/s, with all builds at once on one core of a busy machine. `payments` ran four times, and `transfers` twice.

| Build | Workers' time: `payments` | `transfers` | Instructions; misses of the instruction cache |
|---|---|---|---|
| `-O2` | 1 | 1 | 33,700; 535 |
| With a profile | 0.92 to 0.94 | 0.87; 0.96 | |
| **With a profile and link-time optimization** (half as many runs) | **0.87; 0.89** | **0.92** | 29,900; 381 |

The misses of the data cache stay the same, 144 for each transaction.

Three alternations on 32 quiet cores ran `payments` at 1,200,000/s, with 20 million accounts for 10 s:

| | Server CPU, us | Excess p50; p99, ms |
|---|---|---|
| `-O2` | 17.6; 18.2; one run with steal time left over 1% unconfirmed | 23; 42 and 26; 59 |
| As built | 16.5; 16.5; 17.9 with steal time | 19; 32 and 19; 33 and 28; 51 |

## The commit path by hand

The leaders' side of a transaction of `payments` takes about 17,000 instructions and 80 of the cache misses, in a hundred functions. Most misses are on objects that wait a round trip: a write set has 312 bytes, a send 304,
and a prepared piece 496. These were estimated from Callgrind's counts, and not built:

| Design | Saves |
|---|---|
| Moving the rarely used members out of those objects | About 5 of 144 misses |
| Keeping resolved writes in a ring of encoded records, whose eviction touches nothing | About 6 misses and 300 instructions, for a second kind of write set |
| Logging no `Writes` record at an origin unless another transaction touches its keys | About 500 instructions, for a new rule of recovery |

## As built

`make` builds an instrumented `tideline-replay`, runs nine short replays, and builds the program with their profile. The replay needs no port and no real time, so a busy machine records the same profile.
Only the libraries of the workers and the stores are compiled twice. The first build takes about twice as long, and later ones reuse the profile until `make clean`.

- **A committed profile** would spare that time, but it is binary, belongs to one compiler version, and goes stale with every edit.
- **A real cluster as the training** would also cover the front end and the client library. A build would then depend on ports, memory and timing.
- GCC optimizes what a profile shows as rare for size. Recovery, compactions and large values are rare in the training, so the build counts all executed code as hot, and compiles the rest as usual.
- The tests link the same objects, but only `tideline` and `tideline-replay` get the link-time step, which would take minutes of CPU time for each test program.
