foreach(page README.md docs/configuration.md docs/operations.md)
  add_test(NAME ShellExamples.${page}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_shell_examples.sh $<TARGET_FILE:tideline>
                   ${PROJECT_SOURCE_DIR}/${page})
  set_tests_properties(ShellExamples.${page} PROPERTIES LABELS docs TIMEOUT 900 PROCESSORS 4)
endforeach()
