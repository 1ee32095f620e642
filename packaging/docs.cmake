# Runs at install time. Puts the manual in one folder, with links that work there.
# It takes SOURCE, STAGING (a folder to write in), and DOCDIR and DATADIR as GNUInstallDirs gives them.
cmake_path(ABSOLUTE_PATH DOCDIR BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}/")
cmake_path(ABSOLUTE_PATH DATADIR BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}/")
cmake_path(RELATIVE_PATH DATADIR BASE_DIRECTORY "${DOCDIR}" OUTPUT_VARIABLE data)

file(GLOB pages "${SOURCE}/README.md" "${SOURCE}/CHANGELOG.md" "${SOURCE}/docs/*.md")
file(REMOVE_RECURSE "${STAGING}")
foreach(page ${pages})
  file(READ "${page}" text)
  cmake_path(GET page FILENAME name)
  # First make every link one from docs/.
  if(NOT page STREQUAL "${SOURCE}/docs/${name}")
    string(REGEX REPLACE "\\]\\(([^):#][^):]*)\\)" "](../\\1)" text "${text}")
  endif()
  string(REPLACE "](../docs/" "](<here>" text "${text}")
  string(REGEX REPLACE "\\]\\(\\.\\./(README|CHANGELOG)" "](<here>\\1" text "${text}")
  string(REGEX REPLACE "\\]\\(\\.\\./(examples|scenarios)" "](<data>/\\1" text "${text}")
  string(REGEX REPLACE "\\]\\(\\.\\./packaging/([a-z]+\\.(yml|json))" "](<data>/\\1" text "${text}")
  # The rest is not installed.
  string(REGEX REPLACE "\\[`?[a-z]+/[^]]*\\]\\(\\.\\./([^)]*)\\)" "`\\1` in the source" text "${text}")
  string(REGEX REPLACE "\\[([^]]*)\\]\\(\\.\\./([^)]*)\\)" "\\1 (`\\2` in the source)" text "${text}")
  string(REPLACE "](<here>" "](" text "${text}")
  string(REPLACE "](<data>" "](${data}/duelcast" text "${text}")
  file(WRITE "${STAGING}/${name}" "${text}")
endforeach()
file(INSTALL "${STAGING}/" DESTINATION "${DOCDIR}" FILE_PERMISSIONS OWNER_READ OWNER_WRITE GROUP_READ WORLD_READ)
