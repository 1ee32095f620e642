cmake_minimum_required(VERSION 3.25)
# With sanitizers, g++ takes twice as long to compile and makes far slower tests. See journal/build-time.md.
if(DUELCAST_SANITIZE)
  set(CMAKE_CXX_COMPILER clang++-22)
endif()
project(duelcast VERSION 0.12.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(DUELCAST_TESTS "Build the tests" ON)
option(DUELCAST_SANITIZE "Build with clang, ASan and UBSan" OFF)
# It cuts a full build to about a quarter. It is off because each edit then compiles a whole batch again.
# Turn it on for a build that you will not edit, as the scripts do. See journal/build-time.md.
option(DUELCAST_UNITY "Compile each folder as one file: a full build is faster, and a small change slower" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(DUELCAST_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
  set(sanitizers -fsanitize=address,undefined,vptr)
  # Stack frames that outlive their return make the simulator many times slower.
  add_compile_options(${sanitizers} -fno-sanitize-recover=all -fsanitize-address-use-after-return=never)
  # libstdc++ 12 calls a deprecated function in stable_sort. The plain build has this warning.
  add_compile_options(-Wno-deprecated-declarations)
  add_link_options(${sanitizers} -fuse-ld=lld)
  # See src/base/sanitizer.cpp.
  add_link_options(LINKER:--wrap=_ZN11__sanitizer23IsAccessibleMemoryRangeEmm)
endif()

include(cmake/dependencies.cmake)
include(cmake/unity.cmake)
include(cmake/web_files.cmake)

# Nothing compiles while an include points the wrong way.
set(check_includes -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
file(GLOB_RECURSE checked_files CONFIGURE_DEPENDS src/*.h src/*.cpp tools/*.h tools/*.cpp)
add_custom_command(OUTPUT includes.checked
  COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} ${check_includes}
  COMMAND ${CMAKE_COMMAND} -E touch includes.checked
  DEPENDS ${checked_files} cmake/libraries.cmake cmake/check_includes.cmake)
add_custom_target(includes DEPENDS includes.checked)

function(library folder)
  get_filename_component(name ${folder} NAME)
  get_filename_component(parent ${folder} DIRECTORY)
  list(TRANSFORM ARGN PREPEND duelcast_ OUTPUT_VARIABLE uses)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_library(duelcast_${name} STATIC ${sources})
  target_include_directories(duelcast_${name} PUBLIC ${parent})
  target_link_libraries(duelcast_${name} PUBLIC ${uses} duelcast_dependencies)
  add_dependencies(duelcast_${name} includes)
  compile_by_folder(duelcast_${name})
endfunction()
function(closed_folder)
endfunction()
include(cmake/libraries.cmake)
target_compile_definitions(duelcast_base PUBLIC DUELCAST_VERSION="${PROJECT_VERSION}")

# The lean encoder's core is built twice, and the program chooses by its CPU.
set(lean_core src/common/media/h264/lean/core)
set_source_files_properties(${lean_core}/avx2.cpp ${lean_core}/portable.cpp PROPERTIES
  SKIP_UNITY_BUILD_INCLUSION ON COMPILE_OPTIONS -Wno-psabi)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_property(SOURCE ${lean_core}/avx2.cpp APPEND PROPERTY COMPILE_OPTIONS
    -march=x86-64-v3 -fno-tree-vectorize $<$<NOT:$<BOOL:${DUELCAST_SANITIZE}>>:-O3>)
endif()

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(AES_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(duelcast_runtime PRIVATE ${AES_LIBRARY})
endif()

# The build of libsrt that Debian's FFmpeg loads too.
find_library(SRT_LIBRARY srt-gnutls REQUIRED)
find_library(SRTP_LIBRARY srtp2 REQUIRED)
find_library(SECCOMP_LIBRARY seccomp REQUIRED)
target_link_libraries(duelcast_ingest PRIVATE ${SRT_LIBRARY} ${SRTP_LIBRARY})
target_link_libraries(duelcast_common PRIVATE ${SECCOMP_LIBRARY})

add_executable(duelcast $<TARGET_OBJECTS:duelcast_commands>)
target_link_libraries(duelcast PRIVATE duelcast_commands)

include(packaging/install.cmake)

file(GLOB_RECURSE bench_common_sources CONFIGURE_DEPENDS bench/common/*.cpp)
add_library(bench_common STATIC EXCLUDE_FROM_ALL ${bench_common_sources})
target_include_directories(bench_common PUBLIC bench)
target_compile_definitions(bench_common PUBLIC DUELCAST_SOURCE="${PROJECT_SOURCE_DIR}")
target_link_libraries(bench_common PUBLIC duelcast_app duelcast_load duelcast_demo)

# Each folder of bench/ with a main.cpp becomes FOLDER_bench, which its run script builds.
file(GLOB bench_mains CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/bench bench/*/main.cpp)
list(TRANSFORM bench_mains REPLACE "/.*" "")
foreach(folder ${bench_mains})
  file(GLOB sources CONFIGURE_DEPENDS bench/${folder}/*.cpp)
  add_executable(${folder}_bench EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(${folder}_bench PRIVATE bench_common)
endforeach()

add_library(slow_node MODULE EXCLUDE_FROM_ALL bench/hiccups/slow_node.cpp)

if(DUELCAST_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
