#include "common/peak_video.h"

#include <numbers>
#include <numeric>
#include <random>
#include <ranges>

#include "common/cameras.h"
#include "common/screening.h"
#include "contracts/placement/efforts.h"
#include "load/tastes.h"

namespace duelcast::bench {
namespace {

constexpr Media kToday{.codec = CodecKind::h264};
constexpr Media kBefore{.codec = CodecKind::h264, .segment_ms = 500};
// One battle stands for all from one of these ranks up to the next.
constexpr std::array<size_t, 16> kRanks = {0,    2,    10,     40,     150,    400,    1000,   2000,
                                           4000, 6500, 10'000, 14'000, 19'000, 25'000, 32'000, 40'000};
// About so many of a battle's layouts are mixed.
constexpr double kSampled = 6;
constexpr Settings kLimits{.viewers_for_540p = 20, .viewers_for_720p = 200};

using Audiences = std::map<Layout, double>;

struct Drawn {
  double battles = 0;
  size_t hosts = 0;
  uint32_t viewers = 0;
  Audiences audiences;
  size_t first_camera = 0;
  // Decides which layouts are mixed.
  double luck = 0;
  // Of one viewer, in a second: taps, joins and moves to the next battle.
  double entries = 0;
};

std::vector<Drawn> draw_battles(const load::Scenario& peak) {
  load::Random random(std::random_device{}());
  const load::Odds ranks = load::Odds::skewed(kRanks.back(), peak.viewers.battle_skew);
  const load::Tastes tastes(peak.viewers);
  const double entries = peak.viewers.switches_per_s / peak.viewers.count +
                         1 / to_seconds(peak.viewers.stay) + 1 / to_seconds(peak.battles.length);
  std::vector<Drawn> drawn;
  for (size_t k = 1; k < kRanks.size(); ++k) {
    double share = 0;
    for (size_t rank = kRanks[k - 1]; rank < kRanks[k]; ++rank) share += ranks.share(rank);
    const auto battles = static_cast<double>(kRanks[k] - kRanks[k - 1]);
    Drawn& battle = drawn.emplace_back(
        Drawn{.battles = battles,
              .hosts = 2 + load::Odds(peak.battles.host_mix).draw(random),
              .viewers = static_cast<uint32_t>(std::lround(share * peak.viewers.count / battles)),
              .first_camera = k,
              .luck = random.unit(),
              .entries = entries});
    for (uint32_t viewer = 0; viewer < battle.viewers; ++viewer) {
      Layout layout = tastes.for_join(battle.hosts, random);
      layout.size &= ~protocol::kAutoSize;
      ++battle.audiences[layout];
    }
  }
  return drawn;
}

// Each with the number of layouts that it stands for. Half of the odds go by the viewers.
std::map<Layout, double> sample_of(const Drawn& battle) {
  std::vector<std::pair<Layout, double>> by_size(battle.audiences.begin(), battle.audiences.end());
  std::ranges::stable_sort(by_size, {}, [](const auto& entry) { return entry.first.rung(); });
  std::map<Layout, double> sample;
  double due = battle.luck;
  for (const auto& [layout, viewers] : by_size) {
    const double odds =
        std::min(1.0, kSampled / 2 * (1.0 / static_cast<double>(by_size.size()) + viewers / battle.viewers));
    due += odds;
    if (due < 1) continue;
    due -= 1;
    sample[layout] = 1 / odds;
  }
  return sample;
}

std::vector<Layout> layouts_of(const auto& by_layout) {
  const auto keys = std::views::keys(by_layout);
  return {keys.begin(), keys.end()};
}

// Over the whole peak.
struct Sums {
  void add(const Screened& screened, double renditions, double audience) {
    cores += renditions * screened.cores;
    viewers += audience;
    bits_per_s += audience * screened.bits_per_s;
    decibels += audience * screened.psnr_db;
  }
  double psnr_db() const { return decibels / viewers; }

  double cores = 0;
  double shared_cores = 0;
  double viewers = 0;
  double bits_per_s = 0;
  double decibels = 0;
};

std::vector<Studio::Feed> feeds_of(const Studio& studio, const Drawn& battle, bool by_need) {
  const auto rungs = feed_rungs_for(layouts_of(battle.audiences), header_with(battle.hosts));
  std::vector<Studio::Feed> feeds(battle.hosts);
  for (size_t seat = 0; seat < battle.hosts; ++seat)
    feeds[seat] = {(battle.first_camera + seat) % studio.cameras(), by_need ? rungs[seat] : kRungs - 1};
  return feeds;
}

// Plain, at one effort, and from full feeds.
Screening screen_plainly(Studio& studio, const Drawn& battle, const Cut& first, Sums& sums) {
  const auto sample = sample_of(battle);
  Screening screening = studio.screen(first, feeds_of(studio, battle, false), layouts_of(sample));
  sums.shared_cores += battle.battles * screening.shared_cores;
  for (const auto& [layout, count] : sample)
    sums.add(screening.renditions[layout], battle.battles * count,
             battle.battles * count * battle.audiences.at(layout));
  return screening;
}

void screen_as_today(Studio& studio, const Drawn& battle, Sums& sums) {
  const Settings settings;
  const auto sample = sample_of(battle);
  // An entry is plain until the next group, half of one on average.
  const double plain_share = battle.entries * to_seconds((kToday.group() + 1) * kToday.segment()) / 2;
  Cut first{.media = kToday, .effort = usual_effort(kToday, settings)};
  Audiences forms;
  for (const Layout layout : layouts_of(sample)) {
    forms[layout] = battle.audiences.at(layout) * plain_share;
    forms[layout.chain()] = battle.audiences.at(layout) * (1 - plain_share);
  }
  for (const auto& [form, viewers] : forms) {
    if (viewers >= settings.crowd_viewers) first.crowded.push_back(form);
  }
  const Screening screening = studio.screen(first, feeds_of(studio, battle, true), layouts_of(forms));
  sums.shared_cores += battle.battles * screening.shared_cores;
  for (const auto& [form, viewers] : forms) {
    const double count = battle.battles * sample.at(form.plain());
    sums.add(screening.renditions.at(form), count * (form.chained() ? 1 : -std::expm1(-viewers)),
             count * viewers);
  }
}

void limit_sizes(Drawn& battle) {
  const size_t top = top_rung_for(battle.viewers, kLimits);
  for (auto [asked, viewers] : std::exchange(battle.audiences, {})) {
    const size_t down = asked.rung() - std::min(asked.rung(), top);
    battle.audiences[{asked.focus, static_cast<Size>(asked.size - down)}] += viewers;
  }
}

// Of the viewers of all battles, those who get less than they ask for. The largest battle shows their tastes.
double limited_share(const load::Scenario& peak, const Drawn& largest) {
  const load::Odds ranks = load::Odds::skewed(kRanks.back(), peak.viewers.battle_skew);
  double share = 0;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    const size_t top = top_rung_for(static_cast<uint64_t>(ranks.share(rank) * peak.viewers.count), kLimits);
    for (const auto& [asked, viewers] : largest.audiences)
      share += asked.rung() > top ? ranks.share(rank) * viewers / largest.viewers : 0;
  }
  return share;
}

}  // namespace

Report measure_peak_video(std::span<const std::string> footage) {
  Studio studio(film_cameras(footage));
  Sums before;
  Sums today;
  Sums limited;
  Sums lean;
  const load::Scenario peak = load::read_scenario(DUELCAST_SOURCE "/scenarios/peak.toml", 1);
  const std::vector<Drawn> battles = draw_battles(peak);
  // Of the same renditions: before, with fewer bits, and from the lean encoder.
  std::vector<std::array<Screened, 3>> trials;
  for (Drawn battle : battles) {
    Screening full = screen_plainly(studio, battle, {kBefore}, before);
    screen_as_today(studio, battle, today);
    Screening leaner = screen_plainly(
        studio, battle,
        {.media = {.codec = CodecKind::h264, .segment_ms = kBefore.segment_ms}, .effort = Effort::lean},
        lean);
    Screening thinner =
        studio.screen({kBefore}, feeds_of(studio, battle, false), layouts_of(full.renditions), 70);
    for (const auto& [layout, screened] : full.renditions)
      trials.push_back({screened, thinner.renditions[layout], leaner.renditions[layout]});
    limit_sizes(battle);
    screen_as_today(studio, battle, limited);
  }

  double lost_db = 0;
  double saved = 0;
  for (const auto& [full, thinner, leaner] : trials) {
    lost_db += full.psnr_db - thinner.psnr_db;
    saved += std::log(full.bits_per_s / thinner.bits_per_s);
  }
  const double slope = lost_db / saved;
  std::vector<double> losses;
  losses.reserve(trials.size());
  for (const auto& [full, thinner, leaner] : trials)
    losses.push_back(full.psnr_db - leaner.psnr_db + slope * std::log(leaner.bits_per_s / full.bits_per_s));

  const auto cores = [](const Sums& sums) { return sums.cores + sums.shared_cores; };
  const double loss_db = before.psnr_db() - today.psnr_db();
  const double sent = today.bits_per_s / before.bits_per_s;
  return {{"earlier_peak_cores", cores(before)},
          {"peak_cores", cores(today)},
          {"peak_decoding_cores", today.shared_cores},
          {"peak_cores_ratio", cores(before) / cores(today)},
          {"limited_cores_ratio", cores(before) / cores(limited)},
          {"limited_viewers_share", limited_share(peak, battles[0])},
          {"peak_tbit_per_s", today.bits_per_s / today.viewers * peak.viewers.count / 1e12},
          {"sent_bits_ratio", sent},
          {"peak_psnr_db", today.psnr_db()},
          {"peak_loss_db", loss_db},
          {"bits_ratio", sent * std::exp(loss_db / slope)},
          {"db_for_twice_the_bits", slope * std::numbers::ln2},
          {"lean_cpu_ratio", before.cores / lean.cores},
          {"lean_mean_loss_db",
           std::accumulate(losses.begin(), losses.end(), 0.0) / static_cast<double>(losses.size())},
          {"lean_worst_loss_db", std::ranges::max(losses)}};
}

}  // namespace duelcast::bench
