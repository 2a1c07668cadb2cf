#include "client/body_exception.h"

#include "tideline/interactive.h"

namespace tideline::client {

std::string describe_exception(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    return std::string("the body threw: ") + error.what();
  } catch (...) {
    return "the body threw an exception";
  }
}

bool is_decline(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const Decline&) {
    return true;
  } catch (...) {
    return false;
  }
}

}  // namespace tideline::client
