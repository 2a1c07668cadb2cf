add_component_test(messages tideline_protocol tideline_config)
target_compile_definitions(messages_test PRIVATE TIDELINE_GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden")

add_custom_target(update_golden_messages COMMAND ${CMAKE_COMMAND} -E env TIDELINE_UPDATE_GOLDEN=1
                                                 $<TARGET_FILE:messages_test> --gtest_brief=1)
