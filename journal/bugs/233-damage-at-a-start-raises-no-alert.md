# 233a: Damage that a start finds raises no alert

**Found by** an independent tester (a model), who truncated a table of a stopped node.

**Cause.** Only a rebuild in a running node was counted, and damage to the log never was. The alert also needed an increase, which a counter that starts at 1 need not show.

**Fix.** `store_rebuilds_total` counts both, and the new `log_repairs_total` shows damage to the log. `TidelineStoreDamaged` and the new `TidelineLogDamaged` also fire for a series
that is above 0 and did not exist an hour earlier.

**Tests.** `DamageTest.AStartCountsTheDamageThatItFinds`, `tests/diagnostics/test_alert_rules.py`.

**Cost.** None.
