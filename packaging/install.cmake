# `cmake --install build`, and the Debian package that `cpack --config build/CPackConfig.cmake` puts in dist/.
include(GNUInstallDirs)

install(TARGETS duelcast)
install(DIRECTORY docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR} PATTERN *.md EXCLUDE)
install(CODE "
  set(SOURCE [[${PROJECT_SOURCE_DIR}]])
  set(STAGING [[${PROJECT_BINARY_DIR}/installed-docs]])
  set(DOCDIR [[${CMAKE_INSTALL_DOCDIR}]])
  set(DATADIR [[${CMAKE_INSTALL_DATADIR}]])
  include([[${CMAKE_CURRENT_LIST_DIR}/docs.cmake]])")
install(FILES docs/third-party.md DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
# The notices of what is compiled in, since those packages need not be where the program runs.
foreach(package fonts-inter fonts-noto-core fonts-unifont fonts-wqy-microhei libcli11-dev libsimde-dev libboost1.81-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses RENAME ${package} OPTIONAL)
endforeach()
install(DIRECTORY scenarios examples DESTINATION ${CMAKE_INSTALL_DATADIR}/duelcast USE_SOURCE_PERMISSIONS)
install(FILES packaging/alerts.yml packaging/dashboard.json packaging/prometheus.yml
  DESTINATION ${CMAKE_INSTALL_DATADIR}/duelcast)
# The unit names /usr/bin, so it belongs to the package alone.
install(FILES packaging/duelcast.service DESTINATION /lib/systemd/system COMPONENT systemd EXCLUDE_FROM_ALL)
install(PROGRAMS packaging/allow-bbr DESTINATION /usr/lib/duelcast COMPONENT systemd EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_OUTPUT_FILE_PREFIX ${PROJECT_SOURCE_DIR}/dist)
set(CPACK_PACKAGE_CONTACT "The Duelcast project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Mixing and delivery core for live host battles")
set(CPACK_PACKAGE_DESCRIPTION "Mixes hosts' feeds into shared layouts, delivers them and counts the votes.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ca-certificates, fonts-unifont")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "iproute2, nftables")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/postinst ${CMAKE_CURRENT_LIST_DIR}/prerm)
include(CPack)
