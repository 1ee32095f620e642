#include "common/media/h264/typeface.h"

#include <fmt/format.h>
#include <fribidi.h>
#include <ft2build.h>
#include <hb.h>
#include FT_FREETYPE_H

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <map>
#include <ranges>

#include "common/media/h264/ensure.h"
#include "common/media/h264/font_files.h"
#include "common/media/h264/mask_cache.h"

namespace duelcast::h264 {
namespace {

using Characters = std::vector<uint32_t>;

// More than the widest picture has room for.
constexpr size_t kLongestLine = 160;
constexpr size_t kCachedGlyphs = 4096;
// Places are in 64ths of a pixel, and glyphs are drawn at every quarter.
constexpr int kUnit = 64;

struct PlacedGlyph {
  size_t font = 0;
  uint32_t index = 0;
  int x = 0;
  int y = 0;
};

struct ShapedLine {
  std::vector<PlacedGlyph> glyphs;
  int advance = 0;

  int width() const { return (advance + kUnit - 1) / kUnit; }
};

// Characters of one direction and one font.
struct TextRun {
  size_t first = 0;
  size_t count = 0;
  FriBidiLevel level = 0;
  size_t font = 0;
};

struct GlyphImage {
  Mask mask;
  int left = 0;
  int top = 0;
};

// Accents and Hangul are composed, so that the choice of font does not depend on how a keyboard spells them.
Characters composed(std::string_view text) {
  Characters line;
  for (const char32_t character : boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end())) {
    const bool control = character < 0x20 || (character >= 0x7f && character < 0xa0);
    const bool skin_tone = character >= 0x1f3fb && character <= 0x1f3ff;
    if (control || skin_tone || line.size() == kLongestLine) continue;
    uint32_t both = 0;
    if (!line.empty() &&
        hb_unicode_compose(hb_unicode_funcs_get_default(), line.back(), character, &both) != 0) {
      line.back() = both;
    } else {
      line.push_back(character);
    }
  }
  return line;
}

bool attaches(uint32_t character) {
  const auto category = hb_unicode_general_category(hb_unicode_funcs_get_default(), character);
  return category == HB_UNICODE_GENERAL_CATEGORY_FORMAT ||
         category == HB_UNICODE_GENERAL_CATEGORY_NON_SPACING_MARK;
}

// Rule L2 of Unicode's bidirectional algorithm.
void order_visually(std::vector<TextRun>& runs) {
  if (runs.empty()) return;
  for (int level = std::ranges::max(runs, {}, &TextRun::level).level; level > 0; --level) {
    for (auto first = runs.begin(); first != runs.end();) {
      const auto end = std::find_if(first, runs.end(), [&](const TextRun& run) { return run.level < level; });
      std::reverse(first, end);
      first = end == runs.end() ? end : end + 1;
    }
  }
}

// One for each thread.
class Typesetter {
 public:
  Typesetter() {
    invariant(FT_Init_FreeType(&library_) == 0, "FreeType starts");
    for (const std::string_view file : font_files()) {
      const auto* bytes = reinterpret_cast<const FT_Byte*>(file.data());
      invariant(FT_New_Memory_Face(library_, bytes, file.size(), 0, &faces_.emplace_back()) == 0,
                "a font opens");
      hb_blob_t* blob = hb_blob_create(file.data(), file.size(), HB_MEMORY_MODE_READONLY, nullptr, nullptr);
      hb_face_t* face = hb_face_create(blob, 0);
      fonts_.push_back(hb_font_create(face));
      hb_face_destroy(face);
      hb_blob_destroy(blob);
    }
  }
  Typesetter(const Typesetter&) = delete;
  Typesetter& operator=(const Typesetter&) = delete;
  ~Typesetter() {
    std::ranges::for_each(fonts_, hb_font_destroy);
    hb_buffer_destroy(buffer_);
    FT_Done_FreeType(library_);
  }

  ShapedLine shape(const Characters& text, int size) {
    // Digits of one width keep a changing number still.
    static constexpr hb_feature_t kTabular{HB_TAG('t', 'n', 'u', 'm'), 1, 0, HB_FEATURE_GLOBAL_END};
    ShapedLine line;
    for (const TextRun& run : runs_of(text)) {
      hb_buffer_clear_contents(buffer_);
      hb_buffer_set_flags(buffer_, HB_BUFFER_FLAG_REMOVE_DEFAULT_IGNORABLES);
      hb_buffer_add_codepoints(buffer_, text.data(), text.size(), run.first, run.count);
      hb_buffer_set_direction(buffer_, run.level % 2 == 0 ? HB_DIRECTION_LTR : HB_DIRECTION_RTL);
      // Otherwise it is the process's locale.
      hb_buffer_set_language(buffer_, hb_language_from_string("und", -1));
      hb_buffer_guess_segment_properties(buffer_);
      hb_font_set_scale(fonts_[run.font], size * kUnit, size * kUnit);
      hb_shape(fonts_[run.font], buffer_, &kTabular, 1);
      unsigned count = 0;
      const hb_glyph_info_t* glyphs = hb_buffer_get_glyph_infos(buffer_, &count);
      const hb_glyph_position_t* places = hb_buffer_get_glyph_positions(buffer_, nullptr);
      for (unsigned i = 0; i < count; ++i) {
        line.glyphs.push_back(
            {run.font, glyphs[i].codepoint, line.advance + places[i].x_offset, places[i].y_offset});
        line.advance += places[i].x_advance;
      }
    }
    return line;
  }

  Mask draw(const ShapedLine& line, int size) {
    Mask mask(std::max(line.width(), 0), 2 * size);
    const int baseline = size + (size * 4 + 5) / 11;
    for (const PlacedGlyph& glyph : line.glyphs) {
      const GlyphImage& image = image_of(glyph, size);
      const int left = (glyph.x >> 6) + image.left;
      const int top = baseline - (glyph.y >> 6) - image.top;
      for (int y = std::max(0, -top); y < std::min(image.mask.height, mask.height - top); ++y) {
        for (int x = std::max(0, -left); x < std::min(image.mask.width, mask.width - left); ++x) {
          uint8_t& cover = mask.row(top + y)[left + x];
          cover = std::min(cover + image.mask.row(y)[x], 255);
        }
      }
    }
    return mask;
  }

 private:
  size_t font_for(uint32_t character) const {
    const auto has = [&](hb_font_t* font) {
      hb_codepoint_t glyph = 0;
      return hb_font_get_nominal_glyph(font, character, &glyph) != 0;
    };
    return (std::ranges::find_if(fonts_, has) - fonts_.begin()) % fonts_.size();
  }

  std::vector<TextRun> runs_of(const Characters& text) const {
    std::vector<FriBidiLevel> levels(text.size());
    FriBidiParType direction = FRIBIDI_PAR_ON;
    ensure(text.empty() || fribidi_log2vis(text.data(), text.size(), &direction, nullptr, nullptr, nullptr,
                                           levels.data()) > 0,
           "text has no directions");
    std::vector<TextRun> runs;
    for (size_t at = 0; at < text.size(); ++at) {
      const size_t font = at > 0 && attaches(text[at]) ? runs.back().font : font_for(text[at]);
      if (at == 0 || runs.back().font != font || runs.back().level != levels[at])
        runs.push_back({at, 0, levels[at], font});
      ++runs.back().count;
    }
    order_visually(runs);
    return runs;
  }

  const GlyphImage& image_of(const PlacedGlyph& glyph, int size) {
    if (images_.size() == kCachedGlyphs) images_.clear();
    FT_Vector shift{glyph.x & 48, 0};
    const auto [entry, added] = images_.try_emplace({glyph.font, glyph.index, size, shift.x});
    if (!added) return entry->second;
    FT_Face face = faces_[glyph.font];
    FT_Set_Transform(face, nullptr, &shift);
    if (FT_Set_Pixel_Sizes(face, 0, size) != 0 ||
        FT_Load_Glyph(face, glyph.index, FT_LOAD_RENDER | FT_LOAD_NO_HINTING | FT_LOAD_NO_BITMAP) != 0) {
      return entry->second;
    }
    const FT_Bitmap& bitmap = face->glyph->bitmap;
    entry->second = {Mask(bitmap.width, bitmap.rows), face->glyph->bitmap_left, face->glyph->bitmap_top};
    Mask& mask = entry->second.mask;
    for (int y = 0; y < mask.height; ++y)
      std::copy_n(bitmap.buffer + y * bitmap.pitch, mask.width, mask.row(y));
    return entry->second;
  }

  FT_Library library_ = nullptr;
  std::vector<FT_Face> faces_;
  std::vector<hb_font_t*> fonts_;
  hb_buffer_t* buffer_ = hb_buffer_create();
  std::map<std::tuple<size_t, uint32_t, int, FT_Pos>, GlyphImage> images_;
};

Mask typeset(std::string_view text, int size, int room) {
  thread_local Typesetter typesetter;
  const Characters whole = composed(text);
  const ShapedLine line = typesetter.shape(whole, size);
  if (line.width() <= room) return typesetter.draw(line, size);
  const auto shortened = [&](size_t length) {
    Characters start(whole.begin(), whole.begin() + length);
    start.push_back(U'…');
    return typesetter.shape(start, size);
  };
  ShapedLine longest;
  for (size_t fits = 0, step = kLongestLine / 2 + 1; step > 0;) {
    ShapedLine longer = shortened(std::min(fits + step, whole.size()));
    if (fits + step >= whole.size() || longer.width() > room) {
      step /= 2;
    } else {
      fits += step;
      longest = std::move(longer);
    }
  }
  return typesetter.draw(longest, size);
}

}  // namespace

Mask set_line(std::string_view text, int size, int room) {
  const auto within = [&](int width) {
    return cached_mask(fmt::format("line {} {} {}", size, width, text),
                       [&] { return typeset(text, size, width); });
  };
  // The room changes with the figures beside it, and most lines fit anyway.
  Mask whole = within(INT_MAX);
  return room >= 0 && whole.width <= room ? whole : within(room);
}

}  // namespace duelcast::h264
