// The messages of tideline.proto and feed.proto.
import { tideline } from "../generated/api";

export import api = tideline.v1;
