# The program exits with status 1 if an account fails to load or a send gets no final answer.
add_test(NAME Replay.ConfirmsEveryPayment
         COMMAND tideline-replay payments --rate 20000 --duration 0.2 --warm-up 0.1 --shards 10 --workers 2
                 --accounts 100000)
set_tests_properties(Replay.ConfirmsEveryPayment PROPERTIES LABELS replay TIMEOUT 900
                     PASS_REGULAR_EXPRESSION "confirmed_percent +100\\.00")
