#include "contracts/protocol/style_json.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "contracts/model/layout.h"

namespace duelcast {
namespace {

// Every cut carries it to the mixers.
constexpr size_t kMaxLogoBytes = 8192;

uint32_t read_colour(const JsonReader& reader) {
  const std::string text = reader.text();
  if (text.size() != 7 || text[0] != '#' ||
      text.find_first_not_of("0123456789abcdefABCDEF", 1) != std::string::npos)
    reader.refuse("must be a colour such as #ff2d55");
  return std::stoul(text.substr(1), nullptr, 16);
}

std::string colour_text(uint32_t colour) { return fmt::format("#{:06x}", colour); }

Words read_words(const JsonReader& reader) {
  reader.allow_only(kPhrases);
  Words words;
  for (const std::string_view phrase : kPhrases) {
    const auto own = reader.find(phrase);
    if (!own) continue;
    const std::string& text = words[std::string(phrase)] = own->text();
    if (text.size() > 64) own->refuse("may have 64 bytes at most");
  }
  return words;
}

Bytes read_logo(const JsonReader& reader) {
  std::string png;
  if (!absl::Base64Unescape(reader.text(), &png))
    reader.refuse("must be a PNG file in base64, with no prefix");
  if (png.size() > kMaxLogoBytes)
    reader.refuse(fmt::format("has {} bytes, and the limit is {}", png.size(), kMaxLogoBytes));
  return Bytes(std::move(png));
}

}  // namespace

Style read_style(const JsonReader& reader) {
  Style style;
  if (const auto panel = reader.find("panel")) {
    if (panel->text() != "cards" && panel->text() != "strip") panel->refuse("must be one of cards, strip");
    if (panel->text() == "strip") style.panel = Style::Panel::strip;
  }
  if (const auto top = reader.find("top_percent")) style.top_percent = top->whole(0, 20);
  if (const auto shape = reader.find("tile_shape")) {
    if (shape->number() < 0.5 || shape->number() > 2) shape->refuse("must be from 0.5 to 2");
    style.tile_shape = shape->thousandths();
  }
  if (const auto colours = reader.find("colours"))
    std::ranges::transform(colours->items(1, kSeats), std::back_inserter(style.colours), read_colour);
  if (const auto background = reader.find("background")) style.background = read_colour(*background);
  if (const auto words = reader.find("words")) style.words = read_words(*words);
  if (const auto logo = reader.find("logo")) style.logo = read_logo(*logo);
  return style;
}

boost::json::object style_to_json(const Style& style, bool with_logo) {
  boost::json::object out{{"panel", style.panel == Style::Panel::strip ? "strip" : "cards"},
                          {"top_percent", style.top_percent}};
  if (style.tile_shape != 0) out["tile_shape"] = style.tile_shape / 1000.0;
  if (!style.colours.empty()) out["colours"].emplace_array();
  for (const uint32_t colour : style.colours) out["colours"].get_array().emplace_back(colour_text(colour));
  if (style.background) out["background"] = colour_text(*style.background);
  if (!style.words.empty()) out["words"].emplace_object();
  for (const auto& [phrase, own] : style.words) out["words"].get_object()[phrase] = own;
  if (with_logo && !style.logo.empty()) out["logo"] = absl::Base64Escape(std::string(style.logo.view()));
  return out;
}

}  // namespace duelcast
