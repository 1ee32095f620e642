# With DUELCAST_UNITY, a folder's files compile as one, so the libraries' templates are read and instantiated
# once for each folder. Files that define the same name, as their anonymous namespaces allow, are kept apart.

# The names that unindented lines define. A base class is not one.
function(names_defined_in source result)
  file(READ ${source} text)
  string(REPLACE "\nnamespace " "\n " text "${text}")
  string(REGEX REPLACE "(\n(class|struct) [A-Za-z0-9_]+)( final)? : " "\\1 {" text "${text}")
  string(REGEX MATCHALL "\n[A-Za-z][^]\n;=({[]*[ *&][A-Za-z0-9_]+( [=:{]|[({])" lines "${text}")
  list(TRANSFORM lines REPLACE ".*[ *&]([A-Za-z0-9_]+)( [=:{]|[({])$" "\\1")
  set(${result} ${lines} PARENT_SCOPE)
endfunction()

# Even batches of at most 16 files. Larger ones would leave the other cores waiting at the end of a build.
function(compile_in_batches group)
  list(LENGTH ARGN count)
  set(place 0)
  foreach(source ${ARGN})
    math(EXPR batch "${place} * ((${count} + 15) / 16) / ${count}")
    string(REGEX REPLACE "^0$" "" batch ${batch})
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group}${batch})
    math(EXPR place "${place} + 1")
  endforeach()
endfunction()

function(compile_by_folder target)
  if(NOT DUELCAST_UNITY)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  # g++ takes every included file for a header, where this warning would be right.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE path)
    cmake_path(GET path PARENT_PATH folder)
    # The folders of these libraries are too small to pay for a file each.
    string(REGEX REPLACE "^(src/(contracts|common)|tools/client)/.*" "\\1" folder ${folder})
    string(MAKE_C_IDENTIFIER ${folder} group)
    names_defined_in(${source} names)
    list(JOIN names "|" any_name)
    while(names AND ";${names_of_${group}};" MATCHES ";(${any_name});")
      string(APPEND group _)
    endwhile()
    list(APPEND names_of_${group} ${names})
    list(APPEND groups ${group})
    list(APPEND sources_of_${group} ${source})
  endforeach()
  list(REMOVE_DUPLICATES groups)
  foreach(group ${groups})
    compile_in_batches(${group} ${sources_of_${group}})
  endforeach()
endfunction()

# The kernel's tcp_info, which they need, clashes with the C library's.
set_source_files_properties(src/runtime/http/channel.cpp src/runtime/net/packet_counts.cpp
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
