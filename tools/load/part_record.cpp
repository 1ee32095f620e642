#include "load/part_record.h"

#include "base/wire.h"
#include "check/packing.h"
#include "load/keepsakes.h"

namespace duelcast::load {
namespace {

constexpr std::string_view kFormat = "duelcast load record 6\n";

}  // namespace

void PartNotes::merge(const PartNotes& other) {
  lateness.merge(other.lateness);
  for (const auto& [incident, count] : other.incidents) incidents[incident] += count;
  cpu_s += other.cpu_s;
  live_s += other.live_s;
  starved_s += other.starved_s;
  segments_across += other.segments_across;
  for (const auto& [entry, straight] : other.watched_abroad) watched_abroad[entry] += straight;
}

void PartRecord::merge(PartRecord other) {
  record.merge(std::move(other.record));
  taps.taps.insert(taps.taps.end(), other.taps.taps.begin(), other.taps.taps.end());
  for (const auto list : {&TapLog::receptions, &TapLog::plain_receptions})
    (taps.*list).insert((taps.*list).end(), (other.taps.*list).begin(), (other.taps.*list).end());
  notes.merge(other.notes);
}

std::string PartRecord::pack() && {
  return std::string(kFormat) +
         squeeze(wire::encode(run, part, check::encode_record(std::move(record)), taps, notes));
}

PartRecord PartRecord::unpack(std::string_view bytes) {
  if (!bytes.starts_with(kFormat)) throw Refusal(Code::malformed, "it is no record of this version");
  PartRecord loaded;
  std::string_view record;
  auto fields = std::tie(loaded.run, loaded.part, record, loaded.taps, loaded.notes);
  const std::string plain = expand(bytes.substr(kFormat.size()));
  wire::Reader(std::string_view(plain)).get(fields);
  loaded.record = check::decode_record(record);
  return loaded;
}

}  // namespace duelcast::load
