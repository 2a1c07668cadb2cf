# `12M` meant 12 minutes

**Found by** an independent tester, which was a model: `retention set --history h/=12M --confirm` would have expired a history that the operator meant to keep for a year.

**Cause.** `parse_duration` ignored the case of units.

**Fix.** It refuses `M`, in all flags and in the cluster file. Flags explain why. The other units have one meaning in either case, and stay.

**Tests.** `UnitsTest.ParsesQuantitiesAndRefusesOtherText`, and a case of `test_refused_command_changes_nothing`.

**Cost.** A cluster file or a script that writes minutes as `M` must be changed.
