// The memory that an engine takes for the copies of checkpoints.
#include "engine/local/copy_memory.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace tidelock::engine {
namespace {

TEST(CopyMemory, CountsAsUsedBeforeItIsFilled) {
  constexpr std::size_t kBytes = 2 << 20;
  const auto block = allocate_for_copies(kBytes);
  std::vector<unsigned char> pages(kBytes / getpagesize());
  ASSERT_EQ(mincore(block.get(), kBytes, pages.data()), 0);
  EXPECT_TRUE(std::ranges::all_of(pages, [](unsigned char page) { return (page & 1) != 0; }));
}

}  // namespace
}  // namespace tidelock::engine
