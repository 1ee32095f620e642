cmake_minimum_required(VERSION 3.25)
project(duelcast VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(DUELCAST_TESTS "Build the tests" ON)
option(DUELCAST_SANITIZE "Build with ASan and UBSan" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(DUELCAST_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all -Wno-maybe-uninitialized)
  add_link_options(-fsanitize=address,undefined)
endif()

include(cmake/dependencies.cmake)
include(cmake/web_files.cmake)

file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS src/*.cpp)
list(FILTER core_sources EXCLUDE REGEX "src/cli/")
add_library(duelcast_core STATIC ${core_sources})
target_include_directories(duelcast_core PUBLIC src)
target_compile_definitions(duelcast_core PUBLIC DUELCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(duelcast_core PUBLIC duelcast_dependencies)

file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
add_executable(duelcast ${cli_sources})
target_link_libraries(duelcast PRIVATE duelcast_core)

include(packaging/install.cmake)

file(GLOB bench_common_sources CONFIGURE_DEPENDS bench/common/*.cpp)
add_library(bench_common STATIC EXCLUDE_FROM_ALL ${bench_common_sources})
target_include_directories(bench_common PUBLIC bench)
target_compile_definitions(bench_common PRIVATE DUELCAST_SOURCE="${PROJECT_SOURCE_DIR}")
target_link_libraries(bench_common PUBLIC duelcast_core)

# Each folder of bench/ with a main.cpp becomes FOLDER_bench, which its run script builds.
file(GLOB bench_mains CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/bench bench/*/main.cpp)
list(TRANSFORM bench_mains REPLACE "/.*" "")
foreach(folder ${bench_mains})
  file(GLOB sources CONFIGURE_DEPENDS bench/${folder}/*.cpp)
  add_executable(${folder}_bench EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(${folder}_bench PRIVATE bench_common)
endforeach()

if(DUELCAST_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
