#include "common/media/h264/font_files.h"

#include <array>

#define DUELCAST_FONT(name, path)                                             \
  asm(".pushsection .rodata\n"                                                \
      ".balign 8\n"                                                           \
      "duelcast_font_" #name ": .incbin \"" DUELCAST_FONT_DIR "/" path        \
      "\"\n"                                                                  \
      "duelcast_font_" #name                                                  \
      "_end:\n"                                                               \
      ".popsection");                                                         \
  extern "C" const char duelcast_font_##name[], duelcast_font_##name##_end[]; \
  std::string_view name() { return {duelcast_font_##name, duelcast_font_##name##_end}; }

namespace duelcast::h264 {
namespace built_in {

DUELCAST_FONT(inter, "opentype/inter/Inter-Bold.otf")
DUELCAST_FONT(arabic, "truetype/noto/NotoSansArabic-Bold.ttf")
DUELCAST_FONT(hebrew, "truetype/noto/NotoSansHebrew-Bold.ttf")
DUELCAST_FONT(thai, "truetype/noto/NotoSansThai-Bold.ttf")
DUELCAST_FONT(devanagari, "truetype/noto/NotoSansDevanagari-Bold.ttf")
DUELCAST_FONT(bengali, "truetype/noto/NotoSansBengali-Bold.ttf")
DUELCAST_FONT(tamil, "truetype/noto/NotoSansTamil-Bold.ttf")
DUELCAST_FONT(cjk, "truetype/wqy/wqy-microhei.ttc")
DUELCAST_FONT(unifont, "opentype/unifont/unifont.otf")
DUELCAST_FONT(unifont_upper, "opentype/unifont/unifont_upper.otf")

}  // namespace built_in

std::span<const std::string_view> font_files() {
  using namespace built_in;
  static const std::array files = {inter(),   arabic(), hebrew(), thai(),    devanagari(),
                                   bengali(), tamil(),  cjk(),    unifont(), unifont_upper()};
  return files;
}

}  // namespace duelcast::h264
