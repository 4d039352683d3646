// What a machine's stores share: spare blocks, and turns to send.
#include <gtest/gtest.h>

#include "protocol/checkpoint/block_pool.hpp"
#include "protocol/timing.hpp"
#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

struct CheckpointBlocks : testing::Test {
  Block allocate(std::size_t bytes) {
    if (used + bytes > limit) return nullptr;
    used += bytes;
    ++allocations;
    return {new std::byte, [this, bytes](const std::byte* block) {
              used -= bytes;
              delete block;
            }};
  }

  std::size_t used = 0;
  std::size_t limit = 1 << 30;
  int allocations = 0;
  std::shared_ptr<BlockPool> pool =
      std::make_shared<BlockPool>([this](std::size_t bytes) { return allocate(bytes); },
                                  [](std::size_t /*bytes*/) { return true; });
};

TEST_F(CheckpointBlocks, ServeOneBackgroundSaveAfterAnother) {
  for (int save = 0; save < 100; ++save) {
    pool->tick(save * 20s, false);
    pool->note_background_save();
    const std::array blocks{pool->take(kExtentBytes), pool->take(1'000'000 - save * 1000)};
    ASSERT_TRUE(blocks[0] && blocks[1] && blocks[0] != blocks[1]);
  }
  EXPECT_EQ(allocations, 2);
  pool->tick(2000s + timing::kBlocksKeptInBackground, false);
  EXPECT_EQ(used, 0);
}

TEST_F(CheckpointBlocks, AreSoonFreedAfterOtherSavesOrIfMemoryIsShort) {
  pool->take(kExtentBytes);
  pool->tick(timing::kBlocksKeptFor / 2, false);
  EXPECT_EQ(used, kExtentBytes);
  pool->tick(timing::kBlocksKeptFor, false);
  EXPECT_EQ(used, 0);
  pool->note_background_save();
  pool->take(kExtentBytes);
  pool->tick(2 * timing::kBlocksKeptFor, true);
  EXPECT_EQ(used, 0);
}

TEST_F(CheckpointBlocks, MakeRoomForOtherSizesAndOutliveTheirPool) {
  limit = kExtentBytes;
  pool->take(kExtentBytes / 2);
  Block block = pool->take(kExtentBytes);
  EXPECT_TRUE(block && !pool->take(8));
  pool.reset();
  block.reset();
  EXPECT_EQ(used, 0);
}

// Machine 0 has the first copies of many names, and machine 2 their second.
void save_many(Story& story) {
  story.saves_in_background = true;
  for (std::size_t i = 0; i < 5 * SendQueue::kAtOnce; ++i) {
    story.name = Name::of(std::to_string(i));
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  }
}

TEST(CheckpointPacing, RestoresAheadOfMostRepairsAndThenFinishesThose) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 5, 1, {400'000});
    story.is_incompressible = true;  // since the bytes sent show how many repairs went first
    save_many(story);
    const std::int64_t whole = story.memory();
    story.name = Name::of(std::to_string(79 - seed % 4));
    story.has_slow_paths = story.stores_work = false;
    story.crash(0);
    story.run();
    const ModelCall& restore = story.restore(2);
    story.run();
    story.stores_work = true;
    story.bytes_between_machines = 0;
    while (!story.holds(restore, 1)) ASSERT_TRUE(story.step());
    EXPECT_LT(story.bytes_between_machines, whole / 3);
    story.run();
    EXPECT_EQ(story.restored(restore), 1);
    EXPECT_EQ(story.memory(), whole);
    for (const CheckpointSnapshot& each : story.status()) EXPECT_EQ(each.copies, 2);
  }
}

// The second fault strikes a machine that repairs are being sent to, or are waiting for.
TEST(CheckpointPacing, GivesEveryRepairItsTurnThroughASecondFault) {
  for (int seed = 0; seed < 9; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 5, 1, {1000});
    save_many(story);
    const std::int64_t whole = story.memory();
    story.stores_work = false;
    story.crash(0);
    story.run();
    story.join();
    story.strike(static_cast<Fault>(seed % 3), 3 + seed % 2, nullptr);
    story.stores_work = true;
    story.run();
    EXPECT_EQ(story.memory(), whole);
    for (const CheckpointSnapshot& each : story.status()) EXPECT_EQ(each.copies, 2);
  }
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
