# Third-party libraries. Their Debian packages are listed in scripts/packages.txt.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json url)
find_package(OpenSSL REQUIRED)
find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(hashes REQUIRED IMPORTED_TARGET libxxhash libdeflate)
pkg_check_modules(jwt REQUIRED IMPORTED_TARGET libjwt)

add_library(duelcast_dependencies INTERFACE)
target_link_libraries(duelcast_dependencies INTERFACE
  Threads::Threads
  Boost::json Boost::url
  OpenSSL::SSL
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::strings
  spdlog::spdlog
  SQLite::SQLite3
  PkgConfig::jwt
  tomlplusplus::tomlplusplus
  PkgConfig::hashes)
