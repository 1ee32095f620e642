#include "tally/id_set.h"

#include <gtest/gtest.h>

namespace duelcast {
namespace {

VoteId id_number(uint64_t number) { return {number, 7}; }
HostNumber insert(IdSet& set, uint64_t number, HostNumber host) {
  return set.insert(id_number(number), set.prepare(id_number(number)), host).host;
}
HostNumber find(const IdSet& set, uint64_t number) {
  return set.find(id_number(number), set.prepare(id_number(number))).host;
}

TEST(IdSet, KeepsTheFirstChoiceOfEveryIdTheZeroOneIncluded) {
  IdSet set(1);
  const VoteId zero;
  EXPECT_EQ(set.find(zero, set.prepare(zero)).host, kNoHost);
  EXPECT_EQ(set.insert(zero, set.prepare(zero), 0).host, kNoHost);
  EXPECT_EQ(set.insert(zero, set.prepare(zero), 5).host, 0);
  EXPECT_EQ(set.size(), 1);
}

TEST(IdSet, FindsEveryIdAtEveryStepOfItsGrowth) {
  for (uint64_t key = 0; key < 20; ++key) {
    IdSet set(key);
    for (uint64_t added = 0; added < 450; ++added) {
      ASSERT_EQ(insert(set, added, added % 32), kNoHost);
      for (uint64_t old = 0; old <= added; ++old) ASSERT_EQ(find(set, old), old % 32) << "key " << key;
    }
  }
}

TEST(IdSet, FindsTheIdThatMakesItGrowWhereverItLands) {
  for (uint64_t key = 0; key < 3000; ++key) {
    IdSet set(key);
    for (uint64_t number = 0; number < 200; ++number) {
      insert(set, number, 1);
      ASSERT_EQ(find(set, number), 1) << "key " << key;
    }
  }
}

TEST(IdSet, StaysExactWhileItsPartsSplit) {
  constexpr uint64_t kIds = 800'000;
  IdSet set(2);
  for (uint64_t number = 0; number < kIds; ++number) {
    ASSERT_EQ(insert(set, number, number % 32), kNoHost);
    ASSERT_EQ(insert(set, number / 2, 0), number / 2 % 32);
  }
  for (uint64_t number = 0; number < kIds; ++number) ASSERT_EQ(find(set, number), number % 32);
  EXPECT_EQ(set.size(), kIds);
  EXPECT_EQ(find(set, kIds), kNoHost);
}

TEST(IdSet, StaysExactWhenHashesCollideAndProbesWrapAround) {
  for (const uint32_t lowest : {0U, 0x8000'0000U, 0xf000'0000U, 0xffff'ffffU}) {
    IdSet set(0);
    const auto hash = [&](uint64_t n) { return n % 2 == 0 ? static_cast<uint32_t>(mix64(n, 1)) : lowest; };
    for (uint64_t number = 0; number < 1500; ++number) {
      ASSERT_EQ(set.insert(id_number(number), hash(number), number % 32).host, kNoHost);
    }
    for (uint64_t number = 0; number < 1500; ++number) {
      ASSERT_EQ(set.find(id_number(number), hash(number)).host, number % 32);
    }
  }
}

TEST(IdSet, SharedRecordsOutliveTheSetAndIgnoreLaterInserts) {
  std::vector<Bytes> pieces;
  {
    IdSet set(3);
    for (uint64_t number = 0; number < 1000; ++number) insert(set, number, 4);
    set.share_records(pieces);
    for (uint64_t number = 1000; number < 3000; ++number) insert(set, number, 5);
  }
  IdSet copy(4);
  for (const Bytes& piece : pieces) copy.insert_records(piece.view());
  EXPECT_EQ(copy.size(), 1000);
  for (uint64_t number = 0; number < 3000; ++number)
    ASSERT_EQ(find(copy, number), number < 1000 ? 4 : kNoHost);
}

TEST(IdSet, DropsAnyNumberOfItsNewestRecordsAndKnowsThePointsOfTheRest) {
  constexpr uint32_t kIds = 300;
  const auto gift = [](uint32_t number) { return number % 3 == 0 ? number * 1000 : 0; };
  for (uint32_t kept = 0; kept <= kIds; ++kept) {
    IdSet set(kept);
    for (uint32_t n = 0; n < kIds; ++n) set.insert(id_number(n), set.prepare(id_number(n)), n % 32, gift(n));
    set.drop_newest([&](const IdSet::Counted& newest) {
      EXPECT_EQ(newest.host, (set.size() - 1) % 32);
      return set.size() > kept;
    });
    std::vector<Bytes> pieces;
    set.share_records(pieces);
    IdSet copy(1);
    for (const Bytes& piece : pieces) copy.insert_records(piece.view());
    for (const IdSet* either : {&set, &copy}) {
      ASSERT_EQ(either->size(), kept);
      for (uint32_t n = 0; n < kIds; ++n) {
        ASSERT_EQ(either->find(id_number(n), either->prepare(id_number(n))).points,
                  n < kept ? std::max(gift(n), 1U) : 0);
      }
    }
  }
}

}  // namespace
}  // namespace duelcast
