// A lossless code for rough fields of 8-byte numbers. Their exponents are mostly close together, so
// up to 56 bits hold each. See journal/small-machines.md.
#pragma once

#include "base/buffer.hpp"

namespace tidelock {

// Fills `coded` and returns true, unless that would save less than a sixteenth. It takes up to
// 512 KiB, and turns most other data down after a look at a sample.
bool trim(Bytes plain, Buffer& coded);
// False unless `coded` could stand for that many bytes.
bool untrim(Bytes coded, std::size_t length, Buffer& plain);

}  // namespace tidelock
