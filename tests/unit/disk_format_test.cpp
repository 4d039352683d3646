// Properties of the stored format and its writer, on folders that are drawn from a seed.
#include <gtest/gtest.h>

#include "protocol/disk/catalog_writer.hpp"
#include "protocol/disk/checksum.hpp"
#include "unit/model_files.hpp"

namespace tidelock::protocol::disk {
namespace {

using Data = std::vector<std::byte>;
using Checkpoints = std::map<Name, std::vector<Data>>;

Data read_segment(Files& files, const Location& location) {
  Data data;
  SegmentReader(files, location).for_each_extent([&](Bytes extent) {
    const std::size_t start = data.size();
    data.resize(std::min(start + kExtentBytes, location.size));
    std::ranges::copy(extent, data.data() + start);
  });
  return data;
}

Checkpoints read_all(Files& files) {
  const Contents contents = read_contents(files);
  if (!contents.catalog && !contents.is_new()) throw FileError(contents.errors.begin()->second);
  Checkpoints all;
  for (const auto& [name, saves] : contents.catalog.value_or(Catalog{}).entries) {
    for (const Location& segment : saves.front().segments)
      all[name].push_back(read_segment(files, segment));
  }
  return all;
}

// One tenure, with a machine that writes its packs.
struct Author {
  Author(ModelFiles& its_files, std::uint64_t seed, std::optional<Tenure> its_tenure = {},
         std::size_t keep = 1)
      : files(its_files),
        random(seed),
        tenure(its_tenure ? *its_tenure : Tenure{next_job_number(files), 0}),
        writer(files, tenure, {}, keep) {
    files.make_folder(name_of(tenure));
  }

  Name draw_name() {
    const std::array<std::string, 6> names{"/",    "..",   "catalog-1",
                                           "a\nb", "\xff", std::string(63, 'x')};
    return Name::of(names.at(random() % names.size()));
  }

  // No segments stand for a drop.
  Checkpoints draw(std::size_t largest) {
    Checkpoints drawn;
    for (auto names = 1 + random() % 3; names > 0; --names) {
      std::vector<Data>& segments = drawn[draw_name()];
      segments.resize(random() % 4);
      for (Data& data : segments) {
        data.resize(random() % 4 == 0 ? random() % 2 : random() % (largest + 1));
        for (int i = 0; i < 3 && !data.empty(); ++i)
          data[random() % data.size()] = std::byte(random());
      }
    }
    return drawn;
  }

  void store(const Checkpoints& checkpoints) {
    writer.open();
    PackWriter pack(files, {tenure, 1, ++packs});
    for (const auto& [name, segments] : checkpoints) {
      for (const Data& data : segments) {
        for (std::size_t i = 0; i < extents_in(data.size()); ++i) {
          const Bytes extent =
              Bytes(data).subspan(i * kExtentBytes, bytes_of_extent(i, data.size()));
          const bool zeros = std::ranges::count(extent, std::byte{}) == std::ssize(extent);
          pack.add_extent(zeros ? Bytes{} : extent);
        }
        pack.end_segment(data.size());
      }
    }
    const std::vector<Location> locations = pack.finish();
    files.sync_names();
    std::vector<CatalogWriter::Change> changes;
    auto next = locations.begin();
    for (const auto& [name, segments] : checkpoints) {
      const SaveId save{tenure.job, std::uint64_t{tenure.term} << 32 | packs};
      const Entry entry{save, packs, 0, {next, next + std::ssize(segments)}};
      changes.push_back({name, segments.empty() ? std::nullopt : std::optional(entry)});
      next += std::ssize(segments);
    }
    writer.commit(changes);
  }

  void sweep() {
    writer.sweep([](const PackId&) { return true; });
  }

  ModelFiles& files;
  std::mt19937_64 random;
  Tenure tenure;
  CatalogWriter writer;
  std::uint32_t packs = 0;
};

Checkpoints changed(Checkpoints all, const Checkpoints& changes) {
  for (const auto& [name, segments] : changes) all[name] = segments;
  std::erase_if(all, [](const auto& each) { return each.second.empty(); });
  return all;
}

Checkpoints fill(Author& author, int rounds, std::size_t largest) {
  Checkpoints all = read_all(author.files);
  for (; rounds > 0; --rounds, author.sweep()) {
    const Checkpoints changes = author.draw(largest);
    author.store(changes);
    all = changed(std::move(all), changes);
  }
  return all;
}

TEST(DiskFormat, GivesBackWhatWasStored) {
  for (int seed = 0; seed < 100; ++seed) {
    ModelFiles files;
    for (int job = 0; job < 2; ++job) {
      Author author(files, 2 * seed + job);
      const Checkpoints all = fill(author, 3, seed % 25 == 0 ? 3 * kExtentBytes : 300);
      ASSERT_TRUE(read_all(files) == all) << "seed " << seed;
      ASSERT_TRUE(read_contents(files).errors.empty());
    }
  }
}

// Each byte of each file is altered in turn, the file is cut there, and at last it is lost.
TEST(DiskFormat, NamesTheFileOrGivesTheRightBytesAfterAnyDamage) {
  int detected = 0;
  for (int seed = 0; seed < 6; ++seed) {
    ModelFiles files;
    Author author(files, seed);
    const Checkpoints all = fill(author, 4, 60);
    for (const auto& [name, node] : ModelFiles::Nodes(files.nodes)) {
      const auto check = [&, &name = name] {
        try {
          EXPECT_TRUE(read_all(files) == all) << name;
          EXPECT_EQ(read_contents(files).errors.contains(name), name.starts_with("catalog"));
        } catch (const FileError& error) {
          EXPECT_TRUE(name.starts_with("pack") && std::string(error.what()).starts_with(name));
          ++detected;
        }
      };
      const Data whole = node->bytes;
      for (std::size_t at = 0; at < whole.size(); ++at, node->bytes = whole) {
        node->bytes[at] ^= std::byte(1 << at % 8);
        check();
        node->bytes.resize(at);
        check();
      }
      files.nodes.erase(name);
      check();
      files.nodes[name] = node;
    }
  }
  EXPECT_GT(detected, 1000);
}

TEST(DiskFormat, LeavesAFolderAloneThatHasLostBothCatalogs) {
  ModelFiles files;
  Author first(files, 1);
  first.store({{Name::of("kept"), {Data(9, std::byte{1})}}});
  files.nodes.erase("catalog-1");
  files.nodes.erase("catalog-2");
  Author second(files, 2);
  EXPECT_THROW(second.writer.commit({}), FileError);
  second.sweep();
  EXPECT_EQ(files.list(), (std::vector<std::string>{"pack-1-0-1-1", "writer-2-0"}));
}

TEST(DiskFormat, KeepsADamagedCopyOfTheCatalogWhenItIsReplaced) {
  ModelFiles files;
  Author first(files, 1);
  const Checkpoints all = fill(first, 3, 60);
  const Data damaged = files.nodes.at("catalog-2")->bytes = Data(40, std::byte{7});
  Author second(files, 2);
  second.writer.commit({});
  EXPECT_EQ(second.writer.take_warnings().size(), 1);
  EXPECT_TRUE(read_all(files) == all && read_contents(files).in_both);
  EXPECT_TRUE(files.nodes.at("damaged-catalog-2-0")->bytes == damaged);
}

// The first job died between its two renames. The second can neither read the later copy, nor
// write.
TEST(DiskFormat, KeepsThePacksOfACopyOfTheCatalogThatItCouldNotRead) {
  ModelFiles files;
  Author first(files, 1);
  first.store({{Name::of("a"), {Data(9, std::byte{1})}}});
  const auto earlier = files.nodes.at("catalog-2");
  const Checkpoints later{{Name::of("a"), {Data(9, std::byte{2})}}};
  first.store(later);
  files.nodes["catalog-2"] = earlier;
  Author second(files, 2);
  files.on_operation = [](const std::string& name) {
    if (name.ends_with("catalog-1")) throw FileError(name, name == "catalog-1" ? EIO : ENOENT);
  };
  files.nodes.erase("writer-1-0");
  EXPECT_THROW(second.writer.commit({}), FileError);
  second.sweep();
  files.on_operation = nullptr;
  EXPECT_TRUE(read_all(files) == later);
}

TEST(DiskFormat, TellsALaterVersionFromDamage) {
  ModelFiles files;
  Author(files, 1).writer.open();
  Data& bytes = files.nodes.at("catalog-2")->bytes;
  bytes[8] = std::byte{Catalog::kVersion + 1};
  EXPECT_EQ(read_contents(files).errors.at("catalog-2").code(), FileError::kDamaged);
  const std::uint64_t sum = checksum(Bytes(bytes).first(bytes.size() - 8));
  std::ranges::copy(wire::bytes_of(sum), bytes.end() - 8);
  EXPECT_THROW(next_job_number(files), FileError);
  EXPECT_EQ(files.list(), (std::vector<std::string>{"catalog-1", "catalog-2", "writer-1-0"}));
}

// At every operation the power is cut, and some operations fail. A commit that failed may have
// taken effect, until the next one succeeds.
TEST(DiskFormat, HoldsTheOldOrTheNewAfterAPowerCutAtAnyStep) {
  for (int seed = 0; seed < 200; ++seed) {
    ModelFiles files;
    std::mt19937_64 random(seed);
    std::vector<Checkpoints> possible(1);
    bool may_fail = false;
    files.on_operation = [&](const std::string& name) {
      ModelFiles left = files.after_power_cut(random);
      ASSERT_GT(std::ranges::count(possible, read_all(left)), 0) << "seed " << seed;
      ASSERT_TRUE(read_contents(left).errors.empty()) << "seed " << seed;
      if (may_fail && random() % 40 == 0) throw FileError(name, EIO);
    };
    for (int job = 0; job < 2; ++job, may_fail = false) {
      Author author(files, random());
      author.writer.commit({});
      possible = {read_all(files)};
      may_fail = seed % 2 == 0;
      for (int round = 0; round < 4; ++round) {
        const Checkpoints changes = author.draw(60);
        possible.push_back(changed(possible.front(), changes));
        try {
          author.store(changes);
          possible = {possible.back()};
          author.sweep();
        } catch (const FileError&) {
          EXPECT_TRUE(may_fail);
        }
      }
      // The next job goes on from whichever it finds.
    }
  }
}

using Histories = std::map<Name, std::vector<std::vector<Data>>>;

Histories read_kept(Files& files) {
  Histories all;
  for (const auto& [name, saves] : read_contents(files).catalog.value_or(Catalog{}).entries) {
    for (const Entry& entry : saves) {
      std::vector<Data>& segments = all[name].emplace_back();
      for (const Location& each : entry.segments) segments.push_back(read_segment(files, each));
    }
  }
  return all;
}

// The first job leaves version 1, and each later one keeps another number of saves.
TEST(DiskFormat, KeepsTheLastSavesThroughAPowerCutAtAnyStep) {
  for (int seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelFiles files;
    std::mt19937_64 random(seed);
    Histories before;
    Histories after;
    files.on_operation = [&](const std::string&) {
      ModelFiles left = files.after_power_cut(random);
      const Histories found = read_kept(left);
      ASSERT_TRUE(found == before || found == after);
    };
    for (const std::size_t keep : {1, 3, 2}) {
      Author author(files, random(), {}, keep);
      for (int round = 0; round < 6; ++round, author.sweep()) {
        const Checkpoints changes = author.draw(60);
        for (const auto& [name, segments] : changes) {
          after[name].insert(after[name].begin(), segments);
          after[name].resize(std::min(after[name].size(), keep));
          if (segments.empty()) after.erase(name);
        }
        author.store(changes);
        before = after;
      }
    }
    files.on_operation = nullptr;
    ASSERT_TRUE(read_kept(files) == after);
  }
}

using Images = std::map<std::string, Data>;

Images read_images(Files& files) {
  Images all;
  for (const auto& [name, image] : read_contents(files).catalog.value_or(Catalog{}).images) {
    if (!image.is_drop()) all[name] = read_whole(files, image.id.file());
  }
  return all;
}

// Its one byte is its serial number.
ListedImage write_image(Files& files, const ImageId& id) {
  const auto file = files.create(id.file());
  file->append(Data{std::byte(id.serial)});
  file->sync();
  files.sync_names();
  return {id, 1};
}

// The folder begins as 0.6.0 left it: no catalog lists its images, and a mark hides one of them.
TEST(DiskFormat, KeepsTheOldOrTheNewImagesThroughAPowerCutAtAnyStep) {
  constexpr auto kPlain = wire::MirrorUse::kPlain;
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelFiles files;
    std::mt19937_64 random(seed);
    Author(files, 0).writer.open();
    for (const ImageId& id :
         {ImageId{"a", 1, 1, 7, kPlain}, {"b", 1, 1, 8, kPlain}, {"b", 1, 2, 9}})
      write_image(files, id);
    Images before{{"a", {std::byte{7}}}};
    Images after = before;
    files.on_operation = [&](const std::string&) {
      ModelFiles left = files.after_power_cut(random);
      const Images found = read_images(left);
      ASSERT_TRUE(found == before || found == after);
    };
    for (int job = 0; job < 2; ++job) {
      Author author(files, random());
      author.writer.commit({});
      for (std::uint64_t serial = 1; serial < 6; ++serial, before = after) {
        const std::string name(1, static_cast<char>('a' + random() % 3));
        const std::uint32_t number = author.tenure.job;
        Catalog next = *author.writer.catalog();
        const bool drops = random() % 3 == 0;
        next.add(drops ? ListedImage{ImageId::drop(name, number, serial)}
                       : write_image(files, {name, number, serial, serial, kPlain}));
        next.add(write_image(files, {name, number, serial, 0, kPlain}));  // from a former host
        drops ? void(after.erase(name)) : void(after[name] = {std::byte(serial)});
        author.writer.commit_to(next, {});
        std::set<ImageId> spent;
        author.writer.sweep_images(spent);
      }
    }
    files.on_operation = nullptr;
    ASSERT_TRUE(read_images(files) == after);
    ASSERT_EQ(files.list().size(), after.size() + 3);  // with the catalogs and their subfolder
  }
}

TEST(DiskFormat, ShowsTheCatalogToATenureThatHasNoRoomToBegin) {
  ModelFiles files;
  Author first(files, 1);
  fill(first, 2, 60);
  files.on_operation = [](const std::string& name) {
    if (name == "writer-1-1") throw FileError(name, ENOSPC);
  };
  CatalogWriter successor(files, {1, 1});
  EXPECT_THROW(successor.open(), FileError);
  EXPECT_TRUE(successor.look_from_outside() == *first.writer.catalog());
  files.make_folder("writer-2-0");
  EXPECT_FALSE(successor.look_from_outside());
}

TEST(DiskFormat, PushesNoSaveOutForOneThatIsWrittenAgain) {
  const Name name = Name::of("a");
  Catalog catalog;
  for (const std::uint64_t serial : {1, 2, 3, 2}) catalog.add(name, {{1, serial}}, 3);
  catalog.add(name, {{1, 1}, 7}, 1);
  EXPECT_EQ(catalog.entries.at(name), (Saves{{{1, 3}}, {{1, 2}}, {{1, 1}, 7}}));
}

// The earlier one sleeps before some operation, while a later job or term does all its work.
TEST(DiskFormat, LetsNoLateWriteCount) {
  for (int seed = 0; seed < 800; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelFiles files;
    Author first(files, seed);
    fill(first, 2, 60);
    Author sleeper(files, seed + 1);
    int operations = 0;
    std::optional<Checkpoints> all;
    files.on_operation = [&](const std::string&) {
      if (operations++ != seed / 10) return;
      Author later(files, seed + 2, seed % 2 == 0 ? std::optional(Tenure{2, 1}) : std::nullopt);
      later.writer.commit({});
      all = fill(later, 2, 60);
    };
    for (int round = 0; round < 6; ++round, sleeper.sweep()) {
      const bool is_late = all.has_value();
      try {
        sleeper.store(sleeper.draw(60));
        ASSERT_FALSE(is_late);
      } catch (const FileError&) {
        ASSERT_TRUE(all.has_value());
      }
    }
    ASSERT_TRUE(all && read_all(files) == *all);
    ASSERT_EQ(sleeper.writer.right(), seed % 2 == 0 ? CatalogWriter::Right::kPassedOnInJob
                                                    : CatalogWriter::Right::kPassedToOtherJob);
  }
}

TEST(DiskFormat, StaysSmallWhenEachPackHasOneCheckpointThatIsNeverReplaced) {
  ModelFiles files;
  Author author(files, 1);
  Checkpoints all;
  for (int i = 1; i < 60; ++i, author.sweep()) {
    const Checkpoints changes{{Name::of("busy"), {Data(200'000, std::byte(i))}},
                              {Name::of(std::to_string(i)), {Data(100, std::byte(i))}}};
    author.store(changes);
    all = changed(std::move(all), changes);
  }
  EXPECT_LT(files.bytes_used(), 1'600'000);
  EXPECT_TRUE(read_all(files) == all);
}

}  // namespace
}  // namespace tidelock::protocol::disk
