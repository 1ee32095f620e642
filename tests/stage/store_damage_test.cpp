#include <fstream>

#include "base/files.h"
#include "common/battles/rules.h"
#include "stage/rig.h"
#include "support/system.h"

namespace duelcast::test {
namespace {

// What a node would answer from this file: the points, no such battle, or an error.
Result<std::optional<Battle>> read_from(const std::string& path, const BattleId& id) {
  try {
    return ResultStore(path).find(id);
  } catch (const std::runtime_error& error) {
    return Error{Code::unavailable, error.what()};
  }
}

TEST(Store, AFlippedBitInAResultIsAnErrorAndNeverAnotherResult) {
  const TempFolder folder;
  const BattleId id{{1, 2, 3}, 4};
  StoredResult result{1, stage::new_battle(id, small_spec(), 5)};
  result.battle.points = {{1234, 56}, {789, 0}};
  ResultStore(folder / "sound").add(id.shard, {&result, 1}, 1);
  const std::string file = read_whole_file(folder / "sound");
  const std::string battle = wire::encode(result.battle);
  const size_t start = file.find(battle);
  ASSERT_NE(start, std::string::npos);

  for (size_t at = start; at < start + battle.size(); ++at) {
    std::string damaged = file;
    damaged[at] ^= 1;
    std::ofstream(folder / "damaged") << damaged;
    const auto read = read_from(folder / "damaged", id);
    ASSERT_TRUE(read.has_error()) << "byte " << at - start;
    EXPECT_THAT(read.error().message, testing::HasSubstr("is damaged"));
  }
}

}  // namespace
}  // namespace duelcast::test
