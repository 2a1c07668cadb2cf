# Builds within Tideline's tree, or by itself against the installed package.
cmake_minimum_required(VERSION 3.25)
project(wallet LANGUAGES CXX)
if(PROJECT_IS_TOP_LEVEL)
  find_package(Tideline REQUIRED)
endif()

add_executable(wallet-example main.cc wallet.cc)
target_link_libraries(wallet-example PRIVATE Tideline::client)
