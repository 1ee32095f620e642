# With DUELCAST_UNITY, a folder's files compile as one, so the libraries' templates are read and instantiated
# once for each folder. Names in the anonymous namespaces of one folder must therefore differ.
function(compile_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${DUELCAST_UNITY} UNITY_BUILD_MODE GROUP)
  # g++ takes every included file for a header, where this warning would be right.
  target_compile_options(${target} PRIVATE $<$<BOOL:${DUELCAST_UNITY}>:-Wno-subobject-linkage>)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE path)
    cmake_path(GET path PARENT_PATH folder)
    string(MAKE_C_IDENTIFIER ${folder} group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# The kernel's tcp_info, which it needs, clashes with the C library's.
set_source_files_properties(src/front/channel.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
