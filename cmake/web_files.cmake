# Turns the files of web/ into a table of addresses and contents, for src/edge/api/player.cpp. To save a phone
# round trips, the player's page gets its style and its first script put in, and player.js all that it imports.
find_program(ESBUILD esbuild REQUIRED)
file(GLOB_RECURSE web_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/web web/*)
list(FILTER web_files EXCLUDE REGEX "(^|/)(\\.|node_modules/)")

function(bundle name target result)
  execute_process(COMMAND ${ESBUILD} ${name} --bundle --minify --target=${target}
    --log-level=warning --log-override:tsconfig.json=silent
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/web OUTPUT_VARIABLE text COMMAND_ERROR_IS_FATAL ANY)
  # A copy on another site replaces this expression of web/edge.js, so it stays as it is written there.
  string(REPLACE [["..",location.href]] [["..", location.href]] text "${text}")
  set(${result} "${text}" PARENT_SCOPE)
endfunction()

bundle(player.js es2022 made_player.js)
bundle(start.js es2015 script)
bundle(viewer.css chrome58 style)
file(READ web/index.html page)
string(REPLACE [[<link rel="stylesheet" href="viewer.css" />]] "<style>${style}</style>" page "${page}")
string(REPLACE [[<script type="module" src="start.js">]] "<script>${script}" made_index.html "${page}")

set(web_table "")
foreach(name ${web_files})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS web/${name})
  if(DEFINED made_${name})
    string(HEX "${made_${name}}" content)
  else()
    file(READ web/${name} content HEX)
  endif()
  string(REGEX REPLACE "(..)" "\\\\x\\1" content "${content}")
  string(APPEND web_table "{\"/player/${name}\", \"${content}\"sv},  // NOLINT\n")
endforeach()
file(CONFIGURE OUTPUT generated/web_files.inc CONTENT "@web_table@" @ONLY)
set_property(SOURCE src/edge/api/player.cpp PROPERTY INCLUDE_DIRECTORIES ${PROJECT_BINARY_DIR}/generated)
