#include "fleet/joining/edition.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/files.h"

namespace duelcast::joining {
namespace {

const std::string& name_on(const Shared<Page>& page) { return page->name; }

std::map<std::string, Page> pages_of(const FleetFile& file) {
  std::map<std::string, Page> pages;
  for (auto& [name, text] : file.machine_texts()) pages[name] = {.name = name, .text = std::move(text)};
  for (const NodeEntry& node : file.nodes) {
    Page& page = pages.at(node.machine);
    page.address = node.address;
    page.zone = node.member.zone;
    page.region = node.member.region;
    page.has_members |= node.member.cell != 0;
    if (const auto entry = file.machines.find(node.machine); entry != file.machines.end())
      page.entry = entry->second;
  }
  return pages;
}

std::set<std::string> keepers_of(const FleetFile& file) {
  CellNumber first = UINT16_MAX;
  for (const Cell& cell : file.cells) {
    if (cell.role == Role::stage) first = std::min(first, cell.number);
  }
  std::set<std::string> names;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.cell == first) names.insert(node.machine);
  }
  if (names.empty()) throw Refusal(Code::malformed, "a fleet with [join] needs a stage cell");
  return names;
}

}  // namespace

Head head_of(const FleetFile& file, const std::filesystem::path& path, const Head& known) {
  Head head{file.head_text(absolute(path).parent_path())};
  for (const auto& [place, spelling] : file.spellings) {
    const std::filesystem::path name(spelling);
    if (name.is_absolute()) continue;
    if (std::ranges::count(name, "..") > 0) {
      throw Refusal(
          Code::malformed,
          fmt::format("{} is outside the fleet file's folder, so it cannot go to machines that join: "
                      "move it there, or give a path from / that every machine has",
                      spelling));
    }
    const auto old = known.files.find(spelling);
    head.files[spelling] = old != known.files.end() ? old->second : read_whole_file(place);
  }
  return head;
}

Edition edition_at_start(Edition on_disk, Edition given) {
  return given.stamp.count >= on_disk.stamp.count ? std::move(given) : std::move(on_disk);
}

Edition Edition::given(const FleetFile& file, const std::filesystem::path& path, const Head& known) {
  Diff diff = Diff::to(file, {}, head_of(file, path, known));
  diff.follow({}, Stamp::count_of_given(file.edit));
  return diff.applied_to({});
}

const Page* Edition::find(std::string_view name) const {
  const auto page = std::ranges::lower_bound(pages, name, {}, name_on);
  return page != pages.end() && (*page)->name == name ? &**page : nullptr;
}

const Seat* Edition::seat_of(std::string_view name) const {
  const auto seat = std::ranges::find(keepers, name, &Seat::name);
  return seat != keepers.end() ? &*seat : nullptr;
}

std::string Edition::text(const Page* own) const {
  std::string all = FleetFile::edit_line(stamp.edit()) + head->text;
  for (const Shared<Page>& page : pages)
    all += own != nullptr && page->name == own->name ? own->text : page->text;
  return all;
}

FleetFile Edition::file(const std::filesystem::path& path) const { return FleetFile::parse(text(), path); }

FleetFile Edition::file_of(const Page& page) const {
  return FleetFile::parse(head->text + page.text, "fleet.toml");
}

std::optional<Asked> Edition::asked_by(const Page& page) const {
  try {
    const FleetFile file = file_of(page);
    if (const auto asked = file.asked.find(page.name); asked != file.asked.end()) return asked->second;
  } catch (const Refusal& refusal) {
    spdlog::debug("cannot read the page of {}: {}", page.name, refusal.what());
  }
  return std::nullopt;
}

Diff Diff::whole(const Edition& edition) {
  return {.stamp = edition.stamp, .head = edition.head, .keepers = edition.keepers, .pages = edition.pages};
}

Diff Diff::to(const FleetFile& file, const Edition& before, std::optional<Head> head) {
  Diff diff;
  if (head && *head != *before.head) diff.head.emplace(std::move(*head));
  for (const std::string& name : keepers_of(file)) {
    const Seat* old = before.seat_of(name);
    diff.keepers.push_back({name, old != nullptr ? old->life : 0});
  }
  std::map<std::string, Page> pages = pages_of(file);
  for (const Shared<Page>& old : before.pages) {
    if (!pages.contains(old->name)) diff.gone.push_back(old->name);
  }
  for (auto& [name, page] : pages) {
    const Page* old = before.find(name);
    if (old == nullptr || old->text != page.text) diff.pages.emplace_back(std::move(page));
  }
  diff.follow(before.stamp);
  diff.applied_to(before).file().fleet();
  return diff;
}

bool Diff::changes(const Edition& before) const {
  return head || keepers != before.keepers || !pages.empty() || !gone.empty();
}

Edition Diff::applied_to(const Edition& before) const {
  Edition after{stamp, head.value_or(before.head), keepers};
  const std::span kept = is_whole() ? std::span<const Shared<Page>>() : before.pages;
  after.pages.reserve(kept.size() + pages.size());
  std::ranges::set_union(pages, kept, std::back_inserter(after.pages), {}, name_on, name_on);
  std::erase_if(after.pages,
                [this](const auto& page) { return std::ranges::binary_search(gone, page->name); });
  return after;
}

void Diff::name_lives(std::span<const Seat> lives) {
  for (Seat& seat : keepers) {
    if (const auto named = std::ranges::find(lives, seat.name, &Seat::name); named != lives.end())
      seat = *named;
  }
}

void Diff::follow(Stamp before, uint64_t step) {
  base = before;
  stamp = {before.count + step};
  stamp.hash = hash64(wire::encode(*this));
}

void Diff::follow_as_edit(Stamp before, uint64_t edit) {
  invariant(edit > before.edit(), "an edit is later than the one before it");
  follow(before, Stamp::count_of_given(edit) + 1 - before.count);
}

}  // namespace duelcast::joining
