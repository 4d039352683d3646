// The shared-memory queue between two threads. CI also runs this under the thread sanitizer.
#include "wire/queue.hpp"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

namespace tidelock::wire {
namespace {

std::uint32_t size_of_record(Rank serial) {
  return serial % 50 == 0 ? kMaxBodyBytes - serial % 7 : serial * 37 % 500;
}

TEST(Queue, CarriesRecordsOfEverySizeWholeAndInOrder) {
  constexpr Rank kRecords = 20000;
  const auto queue = std::make_unique<Queue>();
  const std::jthread writing([&] {
    QueueWriter writer(queue.get());
    for (Rank serial = 0; serial < kRecords; ++serial) {
      const Header header{.body_bytes = size_of_record(serial), .source = serial};
      while (!writer.has_room(record_bytes(header.body_bytes))) std::this_thread::yield();
      std::byte* body = start_record(writer.reserve(record_bytes(header.body_bytes)), header);
      std::fill_n(body, header.body_bytes, static_cast<std::byte>(serial));
      writer.publish();
    }
  });
  QueueReader reader(queue.get());
  for (Rank serial = 0; serial < kRecords; ++serial) {
    while (!reader.refresh()) std::this_thread::yield();
    const Record record = reader.front();
    EXPECT_EQ(record.header.source, serial);
    EXPECT_EQ(std::ranges::count(record.body, static_cast<std::byte>(serial)),
              size_of_record(serial));
    reader.pop(record);
    reader.release();
  }
}

TEST(Queue, LosesOnlyRecordsThatAreWithdrawn) {
  constexpr Rank kOneIn = 1000;  // more than the queue holds
  constexpr Rank kRecords = 100 * kOneIn;
  constexpr std::uint32_t kBody = 1000;
  const auto queue = std::make_unique<Queue>();
  std::atomic<Rank> written = 0;
  const std::jthread writing([&] {
    QueueWriter writer(queue.get());
    for (Rank serial = 1; serial <= kRecords; written = serial++) {
      const Header header{kBody, serial % kOneIn == 0 ? Kind::kMessage : Kind::kTakenMessage,
                          serial};
      while (!writer.has_room(record_bytes(kBody))) writer.withdraw_oldest(Kind::kTakenMessage);
      std::byte* body = start_record(writer.reserve(record_bytes(kBody)), header);
      std::fill_n(body, kBody, static_cast<std::byte>(serial));
      writer.publish();
    }
  });
  while (written < kOneIn) std::this_thread::yield();  // which needs no reader
  QueueReader reader(queue.get());
  for (Rank kept = 0; kept < kRecords; std::this_thread::yield()) {
    reader.begin_reading();
    if (!reader.empty()) {
      const Record record = reader.front();
      if (record.header.kind == Kind::kMessage) {
        EXPECT_EQ(record.header.source, kept += kOneIn);
      }
      EXPECT_EQ(std::ranges::count(record.body, static_cast<std::byte>(record.header.source)),
                kBody);
      reader.pop(record);
    }
    reader.release();
    reader.end_reading();
  }
}

TEST(Queue, HidesARecordThatWasNeverPublished) {
  const auto queue = std::make_unique<Queue>();
  QueueWriter writer(queue.get());
  start_record(writer.reserve(record_bytes(8)), {.body_bytes = 8});
  EXPECT_FALSE(QueueReader(queue.get()).refresh());
}

}  // namespace
}  // namespace tidelock::wire
