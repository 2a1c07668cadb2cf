# Release checks of 0.3.0

The checks ran on one 32-core machine, which builds and simulator runs kept at a load average of 130 to 270. Unless a row names another commit, the code is `707b8452`.

## Installation and compatibility

| Check | Result |
|---|---|
| `make demo` in a fresh clone | The audit passed. |
| `make package`, and the installed `tideline demo` in an empty directory | The audit passed. |
| The examples of `d5f339d` in its README and manual, and its wallet, with its C++ and Python libraries | They pass after one upgrade step: `result_of` for `value_of` in a file of `tideline execute`. |
| Its C++ and Python examples with the new libraries (`47e2315c`) | They pass unchanged. |

The shell examples of the old operations page failed in one of four runs: at a load average of 250, `status` reported two lagging shards and exited with 1.

Each release's own program and Python library made payments with 150 in flight, until all nodes got SIGKILL. The new program then opened the directories, and the old library resent every id.
Each settled id was a duplicate with the same outcome and stamp. An export had exactly the balances, history entries and values of the committed payments, and all replicas were equal.

| Release | Resent ids | Committed payments | Stored, of the 150 in flight |
|---|---|---|---|
| `496d624` | 30,431 | 26,271 | 87 |
| `2334fa5` | 30,224 | 26,129 | 37 |
| `d5f339d` | 30,206 | 26,089 | 67 |

## Reproductions of earlier bugs

Of 126 scripts, 116 passed at once, 8 passed in a repeat with more resources, and 2 did not pass. None showed lost data or a wrong answer.

| Script | First result | Repeat |
|---|---|---|
| `deletes_with_scans` | A deposit took 411 ms; the limit is 150. | 75 ms at a higher CPU priority |
| `large_reads_depose_leader` | 2 elections | None at a higher CPU priority |
| `k31_superlinear_scans` | Another client waited 2.7 s. | 0.8 s at a higher CPU priority, on tmpfs |
| `write_buffer_deadlock` | Two of three workers did not respond, with 768 shards. | Passed at a higher CPU priority, on tmpfs |
| `catch_up_fills_disk`, `planned_restart_aborts_contended_sends` | The setup failed, because nodes were impaired. | Passed at a higher CPU priority, on tmpfs |
| `log_of_other_node_accepted` | The final read timed out. | Passed at a higher CPU priority, on tmpfs |
| `append_exceeds_budget` | A send of the setup timed out. | Passed |
| `bulk_loader_unfairness` | A p99 of 1,152 ms; the limit is 300. | **Failed** in all repeats, with 351 to 1,001 ms |
| `election_storm` | A p99 of 666 ms after a crash; the limit is 200. | **Failed** with 1,459 ms |

`d5f339d` fails the last two on the loaded machine too. In alternating runs of `bulk_loader_unfairness`, it had 451, 465 and 568 ms, and this release 400, 692 and 593 ms. Its one run of `election_storm` had 362 ms,
which is less than this release's. So the load explains a failure, but these runs do not exclude a regression. Both need an idle machine.

`valid_request_refused_for_ever` passed, but needed six sends at normal priority and one at a higher priority. On `47e2315c` it failed once: all ten sends of its 32 MiB append were aborted by a lost
dependency or a change of leader. A starved worker probably exceeds the election timeout of 250 ms.

One script was replaced. `hello_with_many_certificates_stalls_node` dropped the cluster versions that a hello now ends with, so a node discarded its datagrams before it read the proof.
The replacement keeps that field, has the same load and limits, and also requires a refusal for the size of the proof.

## Fixes after a newcomer followed the manual

- `status --settled` returned before an added node had a copy. The controller plans nothing for a node that is joining, has not reported or is on probation, and an empty plan counted as settled. It now
  reports why its plan is incomplete, and counts the moves that follow a probation. Waiting for every probation to end would have delayed each restart by up to five minutes.
- `import` took `1.23457E+15` for a key, and a last record of totals for a row unless `--partition` was given. Both are now errors.
- `import --integer Balance` still stores the item `Balance`. Converting it to lower case would make other spellings impossible, so the manual and the help state the rule.

## Simulator seeds

The target was 100,000 new seeds. On the final protocol, 42,500 ran, from 52,000,000. None broke a rule of safety, and three failed a check of progress. Their causes are not known.

| Seed | Failure |
|---|---|
| 52005322 | A shard with two connected copies did not replicate under one leader for 32 s. Its followers advance, but fall behind; a packet pool of 2 KiB for 13 shards is the suspect. |
| 52011784 | 11 requests were pending 120 s after healing. |
| 52041262 | Shard 0 was not led from its home 60 s after healing. |
