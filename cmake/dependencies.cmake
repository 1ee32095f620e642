# Third-party libraries. Their Debian packages are listed in scripts/packages.txt.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json url)
find_package(OpenSSL REQUIRED)
find_package(CURL 7.87 REQUIRED)
find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(hashes REQUIRED IMPORTED_TARGET libxxhash libdeflate)

add_library(duelcast_dependencies INTERFACE)
target_link_libraries(duelcast_dependencies INTERFACE
  Threads::Threads
  Boost::json Boost::url
  OpenSSL::SSL
  CURL::libcurl
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::strings
  spdlog::spdlog
  SQLite::SQLite3
  tomlplusplus::tomlplusplus
  PkgConfig::hashes)

# The H.264 codec, its sound, and the fonts that are built into it.
pkg_check_modules(video REQUIRED IMPORTED_TARGET
  libavcodec libavformat libavutil libswresample libswscale x264 opus freetype2 fribidi harfbuzz)
find_library(YUV_LIBRARY yuv REQUIRED)
target_link_libraries(duelcast_dependencies INTERFACE PkgConfig::video ${YUV_LIBRARY})
find_path(FONT_DIR opentype/inter/Inter-Bold.otf PATHS /usr/share/fonts REQUIRED)
set_source_files_properties(src/common/media/h264/font_files.cpp PROPERTIES
  COMPILE_DEFINITIONS DUELCAST_FONT_DIR="${FONT_DIR}")

# It replaces malloc, whose lists of free blocks are slow once they have left the cache. ASan brings its own.
if(NOT DUELCAST_SANITIZE)
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_options(duelcast_dependencies INTERFACE "LINKER:--push-state,--no-as-needed,${MIMALLOC_LIBRARY},--pop-state")
endif()
