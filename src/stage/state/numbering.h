#pragma once

#include "contracts/messages/roster.h"

namespace duelcast::stage {

// The numbers that one life of an edge has given to its runs.
struct Numbering {
  // Later ones stay unheard if they move unseen.
  static constexpr size_t kMostPassless = 65'536;

  // The new numbers of a `late` life do not count. Those that an `outdated` report has heard stay open.
  void take(const roster::Numbers& changes, bool late, bool outdated) {
    (late ? uncounted : staying).add(given + 1, changes.given);
    given = std::max(given, changes.given);
    // Each of these is all that stands for its voter.
    for (const auto& [number, pass] : changes.moves) {
      uncounted.remove(number);
      staying.add(number);
    }
    for (const auto& visit : changes.passless) {
      if (passless.empty() || (visit.first > passless.back().first && passless.size() < kMostPassless))
        passless.push_back(visit);
    }
    heard.remove(changes.reopened);
    if (!outdated) heard.add(changes.heard);
    uncounted.add(changes.withdrawn);
    for (const NumberSet* ended : {&changes.left, &changes.withdrawn}) {
      staying.remove(*ended);
      heard.remove(*ended);
    }
  }
  void take_http(const roster::Numbers& changes, size_t room) {
    const size_t most = http.size() + room;
    for (const auto& visit : changes.http) {
      if (http.size() < most && (http.empty() || visit.first > http.back().first)) http.push_back(visit);
    }
  }
  // Its voter has another number now.
  void pass_on(roster::Number number) {
    staying.remove(number);
    uncounted.add(number);
  }

  bool counts(roster::Number number) const { return number != 0 && !uncounted.has(number); }
  bool is_open(roster::Number number) const { return staying.has(number) && !heard.has(number); }
  bool has_open(NumberSet some) const {
    some.remove(heard);
    const uint64_t unheard = some.size();
    some.remove(staying);
    return some.size() < unheard;
  }
  uint64_t voters() const { return given - uncounted.size(); }
  uint64_t open() const {
    NumberSet rest = staying;
    rest.remove(heard);
    return rest.size();
  }

  roster::Number given = 0;
  // They count, and have not left.
  NumberSet staying{};
  NumberSet heard{};
  NumberSet uncounted{};
  // See roster::Numbers.
  std::vector<std::pair<roster::Number, uint64_t>> passless{};
  wire::Since<12> since12{};
  std::vector<std::pair<roster::Number, uint64_t>> http{};
};

}  // namespace duelcast::stage
