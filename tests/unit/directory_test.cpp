// The directory, its tables, and the ids and addresses in it.
#include "base/directory.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "wire/unique_ids.hpp"

namespace tidelock {
namespace {

TEST(Table, EntriesStayInPlaceAndAreWholeWhileItGrows) {
  constexpr std::size_t kEntries = 100'000;
  Table<std::size_t> table(0, 3);
  std::vector<const std::size_t*> places;
  std::jthread writer([&] {
    for (std::size_t index = 0; index < kEntries; ++index) table.push_back(index + 1);
  });
  while (places.size() < kEntries) {
    if (places.size() == table.size()) continue;
    places.push_back(&table[places.size()]);
    ASSERT_EQ(*places.back(), places.size());
  }
  std::size_t index = 0;
  for (const std::size_t& entry : table) ASSERT_EQ(&entry, places[index++]);
  EXPECT_EQ(index, kEntries);
}

TEST(Directory, TheFirstWorldTakesEachMachinesSlotsInOrder) {
  const Job start{.machines = {{"a"}, {.name = "b", .slots = 4}}, .machine_of = {0, 1, 0}};
  const Directory directory(start);
  EXPECT_EQ(directory.machine(0).slots, 2);
  EXPECT_EQ(directory.machine(1).slots, 4);
  EXPECT_EQ(directory.slot_of(1), SlotId{0});
  EXPECT_EQ(directory.slot_of(2), SlotId{1});
  EXPECT_TRUE(directory.is_on(2, 0));
  EXPECT_FALSE(directory.is_on(3, 0));
}

TEST(UniqueIds, NoTwoRanksShareAny) {
  for (const Rank rank : {0U, wire::kLongRanges - 1, wire::kLongRanges, 1U << 20, kMostRanks - 2}) {
    const wire::IdRange own = wire::ids_of(rank);
    EXPECT_EQ(own.first + own.size, wire::ids_of(rank + 1).first);
    EXPECT_EQ(wire::maker_of(own.first), rank);
    EXPECT_EQ(wire::maker_of(own.cyclic(own.size - 1)), rank);
    EXPECT_EQ(own.cyclic(own.size), own.first);
  }
  EXPECT_FALSE(wire::maker_of(2));
  EXPECT_FALSE(wire::maker_of(std::uint64_t{1} << 63 | wire::kFirstUniqueId));
}

TEST(Address, EitherVersionSurvivesTheFormForSocketCalls) {
  for (const auto& [ip, text] :
       {std::pair("10.1.2.3", "10.1.2.3:7460"), std::pair("2001:db8::1", "[2001:db8::1]:7460")}) {
    const Address address{Ip::parse(ip).value(), 7460};
    EXPECT_EQ(address_of(SocketAddress(address).get()), address);
    EXPECT_EQ(to_string(address), text);
    EXPECT_FALSE(address.ip.is_loopback());
  }
  EXPECT_EQ(Ip::parse("127.0.0.1"), Ip::loopback());
  EXPECT_TRUE(Ip::parse("::1").value().is_loopback());
  EXPECT_FALSE(Ip::parse("10.1.2"));
}

TEST(Directory, ShowsNewRanksOnlyOnceThereIsRoomForThem) {
  const Job job{.machines = {{"only"}}, .machine_of = {0, 0}};
  Directory directory(job);
  std::size_t room = 0;
  directory.add_world({.slots = {{0, SlotId{}, 2}}}, [&](WorldId world) {
    room = directory.world(world).end;
    EXPECT_EQ(directory.ranks_to_come(), room);
    EXPECT_FALSE(directory.is_on(2, 0));
  });
  EXPECT_EQ(room, 4);
  EXPECT_TRUE(directory.is_on(3, 0));
}

}  // namespace
}  // namespace tidelock
