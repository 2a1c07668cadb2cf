# Bug 21: arguments that changed on the way in

**Found by** an independent tester (a model) of the clients.

**Symptom.** `transfer ... --id="$EMPTY" --timeout=5` used the id `--timeout=5`, so every later equal payment printed "committed"
and paid nothing. `put P memo "-hold released"` printed the help and exited with 0.

**Cause.** CLI11 2.1.2 takes the next argument for the value of `--name=`, reads `-hold` as the flags `-h -o -l -d`, and handles `-h`
before it reports the others. A review of its parser found more of the kind:

| Input | Was | Is |
|---|---|---|
| `--id $EMPTY --timeout=5` | the id `--timeout=5` | refused; `--id=--timeout=5` passes such a value |
| `--seed ""`, `rebuild --data-dir ""`, `--site ""` | 0, or the default | refused |
| `--create="$EMPTY"` | set | refused |
| `put P memo -h`, or `--help` | help, status 0 | help, status 1 |
| `++` | end of the command | refused before `--` |
| `cluster down --force=false` | SIGKILL | SIGTERM |
| `amount: 00001500` in a file of `execute` | 832 | refused |
| A comment in such a file with CR line ends (found by a second tester of the clients) | hid the later operations | ends at the CR |
| `--wait 9000000h` | overflow of the deadline | refused |

**Fix.** `cli/command_line.cc` rewrites or refuses these before CLI11 sees them, from the registered options, so that a new option
is covered without further code. Rejected: removing `-h`, which leaves `--help` as a value; and taking unknown arguments with a
dash as values, which would store a mistyped option.

**Test.** `ArgumentsTest` in `tests/cli/arguments_test.cc`.

**Cost.** `tideline put --dir DIR --help` prints the help but exits with 1. An empty value no longer selects a default.
