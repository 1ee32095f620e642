// Takes two machines of a made-up run through every step of the verdict: the top battle's judge and another.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/json_text.h"
#include "check/packing.h"
#include "load/report.h"
#include "verdict/made_up_run.h"

namespace duelcast::bench {
namespace {

// Adds the time of `step` to `seconds`.
auto timed(double& seconds, const auto& step) {
  const auto began = std::chrono::steady_clock::now();
  auto result = step();
  seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  return result;
}

struct Machine {
  load::Reading figures;
  std::string common;
  load::Juror juror;
};

Machine merge_and_trade(const MadeUpRun& run, uint32_t number) {
  const load::Docket& docket = run.docket();
  const std::string name = fmt::format("m{}", number);
  Machine machine{.juror = {docket, name}};
  load::Reading& figures = machine.figures;
  for (uint32_t part = 0; part < MadeUpRun::kPartsEach; ++part) {
    load::PartRecord record = run.record_of(number * MadeUpRun::kPartsEach + part);
    double pack_s = 0;
    const std::string packed = timed(pack_s, [&] { return std::move(record).pack(); });
    figures["pack_s"] = std::max(figures["pack_s"], pack_s);
    timed(figures["merge_s"], [&] { return machine.juror.add(load::PartRecord::unpack(packed)), 0; });
  }
  for (const auto& [judge, parcel] : timed(figures["trade_s"], [&] { return machine.juror.deal(); }))
    figures["sent_mb"] += 1e-6 * static_cast<double>(parcel.size());
  std::vector<std::string> parcels;
  for (uint32_t other = 0; other < docket.run.parts / MadeUpRun::kPartsEach; ++other) {
    if (other == number) continue;
    load::Juror sender(docket, fmt::format("m{}", other));
    for (uint32_t part = 0; part < MadeUpRun::kPartsEach; ++part)
      sender.add(run.record_of(other * MadeUpRun::kPartsEach + part, number));
    const std::string& parcel = parcels.emplace_back(sender.deal().at(name));
    figures["received_mb"] += 1e-6 * static_cast<double>(parcel.size());
  }
  timed(figures["trade_s"], [&] { return machine.juror.receive(parcels), 0; });
  machine.common = timed(figures["trade_s"], [&] { return check::encode_record(machine.juror.common()); });
  return machine;
}

// Every machine but the top battle's judge counts as a copy of `other`, with edges of its own.
boost::json::object measure(uint32_t machines, bool collapsed) {
  const MadeUpRun run(machines, collapsed);
  Machine top = merge_and_trade(run, 0);
  Machine other = merge_and_trade(run, machines / 2);
  load::Reading first;
  const std::string common = timed(first["merge_s"], [&] {
    check::Record all = check::decode_record(top.common);
    for (uint32_t machine = 1; machine < machines; ++machine) {
      for (auto& [edge, dials] : check::decode_record(other.common).ignored_dials)
        all.ignored_dials[machine * MadeUpRun::kPartsEach + edge % MadeUpRun::kPartsEach] = std::move(dials);
    }
    return check::encode_record(std::move(all));
  });
  first["sent_mb"] = 1e-6 * static_cast<double>(common.size()) * (machines - 1);
  const auto judge = [&](Machine& machine) {
    return timed(machine.figures["judge_s"],
                 [&] { return machine.juror.judge(check::decode_record(common), run.notices()).pack(); });
  };
  const std::array judgements = {judge(top), judge(other)};
  const boost::json::value report = timed(first["merge_s"], [&] {
    load::Evidence evidence{run.docket(), {}, run.notices()};
    for (uint32_t machine = 0; machine < machines; ++machine) {
      const std::string& packed = judgements[machine == 0 ? 0 : 1];
      first["received_mb"] += 1e-6 * static_cast<double>(packed.size());
      evidence.judgement.merge(load::Judgement::unpack(packed));
    }
    evidence.judgement.parts.resize(run.docket().run.parts);
    std::iota(evidence.judgement.parts.begin(), evidence.judgement.parts.end(), 1);
    return load::make_report(run.scenario(), std::move(evidence));
  });
  if (report.at_pointer("/promises/identical/violations") != 1)
    throw std::runtime_error("the one copy that differs was not found");
  double path_s = first["merge_s"];
  for (const char* step : {"pack_s", "merge_s", "trade_s", "judge_s"})
    path_s += std::max(top.figures[step], other.figures[step]);
  return {{"machines", machines},
          {"viewers", run.scenario().viewers.count},
          {"collapsed", collapsed},
          {"longest_path_s", load::rounded(path_s)},
          {"top_judge", load::rounded(top.figures)},
          {"other_machine", load::rounded(other.figures)},
          {"first_machine", load::rounded(first)}};
}

}  // namespace
}  // namespace duelcast::bench

int main(int count, char** words) try {
  std::vector<uint32_t> sizes = {16, 64, 256};
  if (count > 1) sizes.clear();
  for (const char* word : std::span(words, count).subspan(1)) {
    if (!absl::SimpleAtoi(word, &sizes.emplace_back()) || sizes.back() < 2 || sizes.back() > 256)
      throw std::invalid_argument("a number of machines is from 2 to 256");
  }
  boost::json::array runs;
  for (const uint32_t machines : sizes) {
    for (const bool collapsed : {false, true})
      fmt::print(stderr, "{}\n",
                 duelcast::json_text(runs.emplace_back(duelcast::bench::measure(machines, collapsed))));
  }
  fmt::print("{}\n", duelcast::json_text(boost::json::object{{"runs", runs}}));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
