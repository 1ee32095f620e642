#include "common/media/h264/font.h"

#include <fribidi.h>
#include <ft2build.h>
#include FT_FREETYPE_H

#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <map>
#include <mutex>

#include "common/media/h264/ensure.h"
#include "common/media/h264/font_files.h"

namespace duelcast::h264 {
namespace {

constexpr int kAscent = 14;
// More than the widest picture has room for.
constexpr size_t kMaxCharacters = 160;

struct Glyph {
  Dots dots;
  // Combining marks have a negative `left` and no advance.
  int left = 0;
  int advance = 0;
};

class Font {
 public:
  Font() {
    invariant(FT_Init_FreeType(&library_) == 0, "FreeType starts");
    faces_ = {open(font_files().last(2)[0]), open(font_files().back())};
  }
  ~Font() { FT_Done_FreeType(library_); }

  // The cache holds each glyph of the font once at most.
  const Glyph& glyph(char32_t character) {
    const std::scoped_lock lock(mutex_);
    const size_t face = character > 0xffff ? 1 : 0;
    const FT_UInt index = FT_Get_Char_Index(faces_[face], character);
    const auto [entry, added] = glyphs_.try_emplace({face, index});
    if (added) entry->second = render(faces_[face], index);
    return entry->second;
  }

 private:
  FT_Face open(std::string_view file) {
    FT_Face face = nullptr;
    invariant(FT_New_Memory_Face(library_, reinterpret_cast<const FT_Byte*>(file.data()), file.size(), 0,
                                 &face) == 0 &&
                  FT_Set_Pixel_Sizes(face, 0, kDotsHigh) == 0,
              "the built-in font opens");
    return face;
  }

  // At this size the outlines follow the edges of whole dots, so nothing is left to rounding.
  static Glyph render(FT_Face face, FT_UInt index) {
    ensure(FT_Load_Glyph(face, index, FT_LOAD_RENDER | FT_LOAD_NO_HINTING) == 0, "a glyph does not render");
    const FT_GlyphSlotRec& slot = *face->glyph;
    Glyph glyph{Dots(slot.bitmap.width), slot.bitmap_left, static_cast<int>(slot.advance.x / 64)};
    for (int row = 0; std::cmp_less(row, slot.bitmap.rows); ++row) {
      const int dot = kAscent - slot.bitmap_top + row;
      if (dot < 0 || dot >= kDotsHigh) continue;
      for (size_t x = 0; x < glyph.dots.size(); ++x) {
        if (slot.bitmap.buffer[row * slot.bitmap.pitch + x] >= 128) glyph.dots[x] |= 1U << dot;
      }
    }
    return glyph;
  }

  std::mutex mutex_;
  FT_Library library_ = nullptr;
  std::array<FT_Face, 2> faces_{};
  std::map<std::pair<size_t, FT_UInt>, Glyph> glyphs_;
};

// Controls, joiners, variation selectors and emoji modifiers, which the font would show as boxes.
bool is_invisible(char32_t character) {
  return character < 0x20 || (character >= 0x7f && character < 0xa0) ||
         (character >= 0xfe00 && character <= 0xfe0f) || (character >= 0x1f3fb && character <= 0x1f3ff) ||
         character >= 0xe0000;
}

std::vector<FriBidiChar> visual_order(std::string_view text) {
  std::vector<FriBidiChar> logical;
  for (const char32_t character : boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end())) {
    if (!is_invisible(character) && logical.size() < kMaxCharacters) logical.push_back(character);
  }
  if (logical.empty()) return {};
  std::vector<FriBidiChar> visual(logical.size());
  FriBidiParType direction = FRIBIDI_PAR_ON;
  ensure(fribidi_log2vis(logical.data(), logical.size(), &direction, visual.data(), nullptr, nullptr,
                         nullptr) > 0,
         "text cannot be reordered");
  visual.resize(fribidi_remove_bidi_marks(visual.data(), visual.size(), nullptr, nullptr, nullptr));
  return visual;
}

}  // namespace

Dots typeset(std::string_view text) {
  static Font font;
  Dots line;
  for (const FriBidiChar character : visual_order(text)) {
    const Glyph& glyph = font.glyph(character);
    const int origin = static_cast<int>(line.size()) + glyph.left;
    line.resize(line.size() + glyph.advance);
    for (int x = std::max(0, -origin); x < std::ssize(glyph.dots) && origin + x < std::ssize(line); ++x) {
      line[origin + x] |= glyph.dots[x];
    }
  }
  return line;
}

}  // namespace duelcast::h264
