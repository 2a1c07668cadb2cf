# Builds within Tideline's tree, or by itself against the installed package.
cmake_minimum_required(VERSION 3.25)
project(wallet_traffic LANGUAGES CXX)
if(PROJECT_IS_TOP_LEVEL)
  find_package(Tideline REQUIRED)
endif()

add_executable(wallet-traffic main.cc)
target_link_libraries(wallet-traffic PRIVATE Tideline::client)
