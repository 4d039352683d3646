// The halo exchange: each rank locks its neighbours' windows, and puts a strip for each field.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "group.hpp"
#include "model/tile.hpp"
#include "recovery/repair.hpp"
#include "report/figures.hpp"

namespace ensemble {

class Halo {
 public:
  // These two are collective over the group.
  Halo(const Options& options, const Coast& coast, const Group& group, Tally& tally);
  ~Halo() { MPI_Win_free(&window_.win); }
  Halo(const Halo&) = delete;
  Halo& operator=(const Halo&) = delete;

  // Returns this rank's tile of the member. The whole group must be through with the last one.
  int begin(int member);
  void exchange(Tile& tile, int step);

 private:
  // It leads each strip. Zeros mean that none has been written, or that a repair has erased it.
  struct Stamp {
    std::int64_t member_plus_one;
    std::int64_t step;
  };
  static constexpr std::size_t kStampDoubles = sizeof(Stamp) / sizeof(double);

  struct Neighbour {
    Side side;
    int rank;
    std::vector<std::vector<double>> strips;  // for it, by field
  };

  std::size_t slot(int side, int field) const;
  void put(const Neighbour& to, int first_field, int end_field) const;
  void send(int first_field, int end_field);
  bool find_late();
  void await(std::span<const int> origins);
  void receive(Tile& tile);

  const Options& options_;
  const Group& group_;
  Tally& tally_;
  const Tiling tiling_;
  const int fields_;
  std::vector<std::size_t> offsets_{0};  // of each field's strip among a side's, and of their end
  Window window_;
  char* base_ = nullptr;
  std::vector<Neighbour> neighbours_;
  Stamp stamp_{};
  std::vector<int> late_;
  [[maybe_unused]] MPI_Count writes_seen_ = 0;
};

}  // namespace ensemble
