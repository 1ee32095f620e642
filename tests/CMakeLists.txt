# Each folder with *_test.cpp files becomes one test program, FOLDER_test. tests/support serves them all.
find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC .)
target_link_libraries(test_support PUBLIC duelcast_app duelcast_load duelcast_demo GTest::gmock)
compile_by_folder(test_support)
target_compile_definitions(test_support PUBLIC
  DUELCAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}" DUELCAST_BINARY="${PROJECT_BINARY_DIR}/duelcast")

# No test in these folders goes by the real clock, so a busy machine only makes it slower.
set(untimed_folders base check client edge formats joining log model node sim stage tally webrtc)

set(seeds_test Seeds.KeepEveryPromiseAndRecover)
set(long_tests Seeds.ReplayExactly Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet AFullFleet.KeepsCarryingWhatItCan)
list(JOIN long_tests : long_filter)
file(GLOB test_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cpp)
list(TRANSFORM test_files REPLACE "/.*" "")
# Ninja compiles in this order, and these have the longest batches.
list(PREPEND test_files sim front fuzz load stage tally)
list(REMOVE_DUPLICATES test_files)
foreach(folder ${test_files})
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${folder}_test ${sources})
  target_link_libraries(${folder}_test PRIVATE test_support GTest::gtest_main)
  compile_by_folder(${folder}_test)
  # Tests in real time run whole clusters, and need a second core for their nodes.
  set(cores 2)
  if(folder IN_LIST untimed_folders)
    set(cores 1)
  endif()
  gtest_discover_tests(${folder}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 TEST_FILTER -${seeds_test}:${long_filter}
    PROPERTIES LABELS ${folder} PROCESSORS ${cores})
endforeach()

add_custom_command(OUTPUT all_messages.cpp
  COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/formats/list-messages.py ${PROJECT_SOURCE_DIR}/src all_messages.cpp
  DEPENDS formats/list-messages.py ${checked_files})
target_sources(formats_test PRIVATE all_messages.cpp)
set_source_files_properties(all_messages.cpp PROPERTIES COMPILE_OPTIONS "-w;-O0")

# With sanitizers these take minutes each, so they start first, and the seeds in parts.
foreach(test ${long_tests})
  add_test(NAME ${test} COMMAND sim_test --gtest_filter=${test})
  set_tests_properties(${test} PROPERTIES LABELS "sim;long" COST 1000)
endforeach()
set_tests_properties(Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet PROPERTIES PROCESSORS 2)
foreach(seeds 1-31 32-62 63-93 94-124)
  add_test(NAME ${seeds_test}/${seeds} COMMAND sim_test --gtest_filter=${seeds_test})
  set_tests_properties(${seeds_test}/${seeds} PROPERTIES LABELS "sim;long" ENVIRONMENT DUELCAST_SEEDS=${seeds} COST 1000)
endforeach()

# Most stories count in segments of 500 ms. Those that hold for any length are also played at the default, with chains.
set(chained_suites Partitions Disks Hosts Starved Story Recovery Return Flapping Hiccups Authority BlastRadius
  LateUpstreams Capacity ASlowEdge EdgesBusyWithVotes ASlowMixer SlowThreads AStoppingNode UnderPressure AmongNeighbours)
list(TRANSFORM chained_suites REPLACE ".+" "*\\0.*")
list(JOIN chained_suites : chained_filter)
if(NOT DUELCAST_SANITIZE)
  foreach(part RANGE 3)
    add_test(NAME StoriesWithChains/${part} COMMAND sim_test --gtest_filter=${chained_filter}:${seeds_test})
    set_tests_properties(StoriesWithChains/${part} PROPERTIES LABELS sim
      ENVIRONMENT "DUELCAST_SEGMENT_MS=250;DUELCAST_SEEDS=1-62;GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${part}")
  endforeach()
endif()

# Running the planted bugs takes minutes, but their patches must not go stale unnoticed.
file(GLOB planted_bugs CONFIGURE_DEPENDS sim/planted/*.patch)
add_test(NAME planted_bugs_still_apply COMMAND git apply --check ${planted_bugs}
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})

add_test(NAME the_checks_are_scheduled_safely COMMAND python3 -B ${PROJECT_SOURCE_DIR}/scripts/checks/schedule_test.py)

add_test(NAME the_package_adds_bbr_to_what_is_allowed
  COMMAND sh -c "echo reno dctcp >allowed && \"$0\" allowed && \"$0\" allowed && grep -qx 'reno dctcp bbr' allowed"
    ${PROJECT_SOURCE_DIR}/packaging/allow-bbr)

add_test(NAME a_wrong_include_is_refused
  COMMAND ${CMAKE_COMMAND} -DROOT=${CMAKE_CURRENT_SOURCE_DIR}/fixtures/wrong-include ${check_includes})
set_tests_properties(a_wrong_include_is_refused PROPERTIES
  PASS_REGULAR_EXPRESSION "CMake Error.*src/edge/wrong.h may not include stage/stage.h"
  FAIL_REGULAR_EXPRESSION "base/time.h")

# A second decoder for the lean encoder.
target_link_libraries(media_test PRIVATE openh264)
# Stands in for a chunk that crashes FFmpeg.
target_link_options(media_test PRIVATE -Wl,--wrap=avcodec_send_packet)

# The linker keeps one copy of an inline function. If that came from this file, CPUs without AVX2 would crash.
if(NOT DUELCAST_SANITIZE)
  add_test(NAME code_for_avx2_stays_in_its_namespace
    COMMAND sh -c "nm -C \"$0\" >symbols && ! grep ' W ' symbols | grep -v lean::avx2::"
      ${PROJECT_BINARY_DIR}/CMakeFiles/duelcast_common.dir/${lean_core}/avx2.cpp.o)
endif()

# Stands in for a disk with a bad sector.
target_link_options(log_test PRIVATE -Wl,--wrap=pread)
