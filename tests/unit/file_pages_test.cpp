// A survey of some addresses finds there what the text of all mappings has, and looks no further.
#include "engine/local/file_pages.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/utsname.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/memory_limits.hpp"

namespace tidelock::engine {
namespace {

bool is_kernel_older_than(int major, int minor) {
  utsname system{};
  uname(&system);
  std::pair<int, int> own;
  char dot = 0;
  std::istringstream(system.release) >> own.first >> dot >> own.second;
  return own < std::pair(major, minor);
}

// Its pages take turns at being private, shared, and part of this program's file.
class FilePagesTest : public testing::Test {
 protected:
  static constexpr int kPages = 30;

  FilePagesTest() {
    const Fd program(open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
    for (int i = 0; i < kPages; i += 3) {
      EXPECT_NE(mmap(start + (i + 1) * page, page, PROT_READ | PROT_WRITE,
                     MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
                MAP_FAILED);
      EXPECT_NE(
          mmap(start + (i + 2) * page, page, PROT_READ, MAP_PRIVATE | MAP_FIXED, program.get(), 0),
          MAP_FAILED);
    }
  }
  ~FilePagesTest() override { munmap(start, kPages * page); }

  Stretch pages(int first, int end) const {
    const auto address = reinterpret_cast<std::intptr_t>(start);
    return {address + first * page, address + end * page};
  }

  const std::int64_t page = static_cast<std::int64_t>(page_bytes());
  std::byte* const start = static_cast<std::byte*>(
      mmap(nullptr, kPages* page, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};

TEST_F(FilePagesTest, QuestionsAgreeWithTheText) {
  // A plain file answers no question, as on an older kernel.
  const std::string folder = testing::TempDir() + "/maps-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  std::ofstream(folder + "/maps") << std::ifstream("/proc/self/maps").rdbuf();
  const Stretch window{pages(4, 18).begin + 8, pages(4, 18).end - 8};
  FilePages read;
  FilePages asked;
  EXPECT_TRUE(read.survey(folder, window));
  EXPECT_TRUE(asked.survey("/proc/self", window));
  std::filesystem::remove_all(folder);

  for (int i = 4; i < 18; ++i) {
    const Stretch one = pages(i, i + 1);
    EXPECT_EQ(asked.meet(one.begin, one.end), read.meet(one.begin, one.end)) << i;
    ASSERT_EQ(asked.shared_among(one).size(), i % 3 == 1 ? 1 : 0) << i;
    ASSERT_EQ(read.shared_among(one).size(), i % 3 == 1 ? 1 : 0) << i;
    if (i % 3 != 1) continue;
    EXPECT_EQ(asked.shared_among(one)[0].place, read.shared_among(one)[0].place) << i;
  }
}

// Before Linux 6.11 only the whole text can be read.
TEST_F(FilePagesTest, OtherMappingsCostNothingWhereTheKernelAnswersQuestions) {
  const bool answers = static_cast<bool>(open_mappings("/proc/self").maps);
  EXPECT_TRUE(answers || is_kernel_older_than(6, 11));
  FilePages found;
  EXPECT_TRUE(found.survey("/proc/self", pages(4, 5)));
  EXPECT_EQ(found.shared_among(pages(0, kPages)).size(), answers ? 1 : kPages / 3);
}

}  // namespace
}  // namespace tidelock::engine
