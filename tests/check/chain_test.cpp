// What the checks make of chained segments.
#include "check/show.h"

namespace duelcast::test {
namespace {

class ChainedShow : public Show {
 protected:
  void SetUp() override {
    media_.segment_ms = 250;
    witness_.on_join(now_, kBattle, kGrid, {now_});
    witness_.on_joined(now_, kGrid, media_);
  }

  // A mixer makes the chain all along. The viewer gets it at each c, and the plain segment at each p. At an f
  // the mixer forgets what it has made.
  void show_forms(std::string_view forms) {
    Chain chain;
    for (const char form : forms) {
      now_ += media_.segment();
      Cut made = cut(next_++);
      made.media = media_;
      made.tiles = {};
      if (form == 'f' || media_.starts_group(made.header.index)) chain.reset();
      const Bytes chained =
          make_segment(*find_codec(media_)->open(std::make_shared<Cut>(made)), made, kGrid.chain(), &chain);
      const std::string bytes = form == 'p' ? mix(made) : std::string(chained.view());
      witness_.on_segment(now_, {kGrid, made.header.index, phase_, flags_, bytes, form != 'p'});
    }
  }

  Media media_ = kThin;
};

TEST_F(ChainedShow, AChainMayBeLeftAnywhereAndEnteredWithAGroup) {
  show_forms("cccpppppcccccccccp");
  EXPECT_EQ(broken(), "");
}

TEST_F(ChainedShow, EnteringWithinAGroupFails) {
  show_forms("ccpc");
  EXPECT_EQ(broken(), "gapless");
}

TEST_F(ChainedShow, ASegmentOfAnotherChainFails) {
  show_forms("ccfc");
  EXPECT_EQ(broken(), "gapless");
}

}  // namespace
}  // namespace duelcast::test
