// One state of the fleet file, cut into a page for each machine, so that an edit travels as the pages that
// differ. The pages are text, so a release passes on keys that it does not know.
#pragma once

#include "base/wire.h"
#include "fleet/fleet_file.h"

namespace duelcast::joining {

// A value that editions share. It is encoded in place.
template <class T>
class Shared {
 public:
  Shared() = default;
  explicit Shared(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  const T& operator*() const { return *value_; }
  const T* operator->() const { return value_.get(); }
  void write(wire::Writer& writer) const { writer.put(*value_); }
  void read(wire::Reader& reader) { *this = Shared(reader.get<T>()); }

 private:
  std::shared_ptr<const T> value_;
};

// Names an edition. The higher one is the later. A machine that has none has count 0.
//
// The count has the operator's last edit before the editions since. So of two histories, which a restore can
// leave, the one with the latest edit wins, however long the other has grown.
struct Stamp {
  static constexpr uint64_t kEditionsPerEdit = 100'000;

  // That of a file which the operator hands to a machine. It is below every edition that has the same edit.
  static uint64_t count_of_given(uint64_t edit) { return std::max<uint64_t>(1, edit * kEditionsPerEdit); }
  // See FleetFile::edit.
  uint64_t edit() const { return count / kEditionsPerEdit; }

  uint64_t count = 0;
  uint64_t hash = 0;

  auto operator<=>(const Stamp&) const = default;
};

struct Head {
  std::string text;
  // The contents of the files that it names by relative paths.
  std::map<std::string, std::string> files;

  bool operator==(const Head&) const = default;
};

// A machine's part of the file. The other fields repeat what the text says, for those who do not parse it.
struct Page {
  std::string name;
  std::string address;
  std::string zone;
  std::string region;
  // Its number is 0 until the machine has reported.
  MachineEntry entry;
  bool has_members = false;
  std::string text;
};

// The random name of one run of a machine's supervisor. Never 0.
using Life = uint64_t;

// A machine that votes on the next edition, and the run of it that is known to remember its votes, if any.
struct Seat {
  std::string name;
  Life life = 0;

  bool operator==(const Seat&) const = default;
};

struct Edition {
  // Of a file that the operator hands to a machine. The files that it names lie in the folder of `path`,
  // unless `known` has them.
  static Edition given(const FleetFile& file, const std::filesystem::path& path, const Head& known = {});

  bool exists() const { return stamp.count != 0; }
  // The oldest that a machine may have which takes part in it.
  Format format() const { return !exists() || head->text.starts_with("version = 2\n") ? 11 : 12; }
  // Null for a machine that is not listed.
  const Page* find(std::string_view name) const;
  // Null for a machine that is no keeper.
  const Seat* seat_of(std::string_view name) const;
  // With `own` in place of that machine's text, if it is given.
  std::string text(const Page* own = nullptr) const;
  // As if it lay at that path. Throws Refusal.
  FleetFile file(const std::filesystem::path& path = "fleet.toml") const;
  // The same with no other machine.
  FleetFile file_of(const Page& page) const;
  // None if it has not said, or a later release has written the page.
  std::optional<Asked> asked_by(const Page& page) const;

  Stamp stamp;
  Shared<Head> head{Head()};
  // The machines of the first stage cell's members.
  std::vector<Seat> keepers;
  // In the order of their names.
  std::vector<Shared<Page>> pages;
};

// What leads from one edition to the next.
struct Diff {
  // Leads from any edition to that one.
  static Diff whole(const Edition& edition);
  // To an edition with the machines of `file`, and with `head` if that is given. Throws Refusal if no node
  // could run on it.
  static Diff to(const FleetFile& file, const Edition& before, std::optional<Head> head = {});

  bool is_whole() const { return base.count == 0; }
  bool changes(const Edition& before) const;
  Edition applied_to(const Edition& before) const;
  // Other keepers keep theirs. Call `follow` after it.
  void name_lives(std::span<const Seat> lives);
  // Gives it that base, and a stamp that is `step` later and tells it from any other.
  void follow(Stamp before, uint64_t step = 1);
  // The same for an operator's edit, which must be later than that of `before`.
  void follow_as_edit(Stamp before, uint64_t edit);

  Stamp base;
  Stamp stamp;
  std::optional<Shared<Head>> head;
  std::vector<Seat> keepers;
  std::vector<Shared<Page>> pages;
  // Both are in the order of their names.
  std::vector<std::string> gone;
};

// What a machine starts on: the later of the two. A given file also replaces one that was given before.
Edition edition_at_start(Edition on_disk, Edition given);

// Of a file that was read from `path`. A file that it names is read too, unless `known` has it.
Head head_of(const FleetFile& file, const std::filesystem::path& path, const Head& known = {});

}  // namespace duelcast::joining
