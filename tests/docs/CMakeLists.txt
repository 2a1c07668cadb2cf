# Each page with an `sh` code block gets a test. Run CMake again after adding a page's first such block.
file(GLOB_RECURSE manual_pages RELATIVE ${PROJECT_SOURCE_DIR} CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/*.md)
foreach(page README.md ${manual_pages})
  file(STRINGS ${PROJECT_SOURCE_DIR}/${page} shell_fences REGEX "^```sh$")
  if(shell_fences)
    add_test(NAME ShellExamples.${page}
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_shell_examples.sh $<TARGET_FILE:tideline>
                     ${PROJECT_SOURCE_DIR}/${page})
    set_tests_properties(ShellExamples.${page} PROPERTIES LABELS docs TIMEOUT 900 PROCESSORS 4)
  endif()
endforeach()

add_test(NAME manual_links COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                   ${CMAKE_CURRENT_SOURCE_DIR}/test_links.py)
set_tests_properties(manual_links PROPERTIES LABELS docs)
