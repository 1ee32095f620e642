# Each micro/NAME.cpp becomes the Google Benchmark program NAME_bench. `ninja micro_benchmarks` builds them.
find_package(benchmark REQUIRED)

add_custom_target(micro_benchmarks)
file(GLOB micro_sources CONFIGURE_DEPENDS micro/*.cpp)
foreach(source ${micro_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name}_bench EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name}_bench PRIVATE duelcast_app benchmark::benchmark_main)
  add_dependencies(micro_benchmarks ${name}_bench)
endforeach()
